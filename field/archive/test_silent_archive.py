"""An archive that stops answering holds up nothing that an active bank needs before it can pay."""

import os
import shutil
import threading
from contextlib import closing
from http.client import HTTPException

import pytest

from rigs.bucket import Bucket
from rigs.desk import Desk, code, expect_paid, invoices, payment_file
from rigs.disasters import kept_service, lose_everything
from rigs.ids import fill, places, send
from rigs.service import LONG, expect, require, sealed_ends, within


@pytest.fixture
def is_answering(site, bucket):
    """While it is clear, each reply is held for its `delay`, or for good."""
    is_answering = threading.Event()
    is_answering.delay = None

    class Silent(Bucket):
        def reply(self, *words, **headers):
            is_answering.wait(is_answering.delay)
            super().reply(*words, **headers)

    bucket.RequestHandlerClass = Silent
    is_answering.set()
    site.callback(is_answering.set)
    return is_answering


def on_a_small_disk(site):
    return site.service(names=["replica1"], archive="s3://b/p", disk_budget="1MB")


def drop_old_segments(service):
    service.pay(20_000, os.urandom(100).hex())
    await_dropping(service, 5000)


def await_dropping(service, seqno):
    """A segment that was uploaded late stays until the disk is over its budget again."""

    def is_dropped():
        return all(min(sealed_ends(service.data(it)), default=0) > seqno for it in service.names)

    def is_pushed_out():
        return within(10, is_dropped) or service.pay(2000, os.urandom(100).hex())

    require(within(LONG, is_pushed_out), "the old segments were not dropped")


def test_a_silent_archive_holds_up_no_proof(site, is_answering):
    drop_old_segments(service := on_a_small_disk(site))

    def proof(seqno):
        # A read of a silent archive gives up after 50 s.
        node = service.connect("replica1", timeout=30)
        try:
            node.request("GET", f"/v1/checkpoint?from={seqno}")
            return node.getresponse().status
        except (OSError, HTTPException) as error:
            return error
        finally:
            node.close()

    is_answering.clear()
    for seqno, status in (500, 503), (1500, 503), (2500, 503), (service.seqno, 200):
        expect((got := proof(seqno)) == status, f"{status} from seqno {seqno}", got)
    is_answering.set()
    expect(within(LONG, lambda: proof(500) == 200), "a proof once the archive is back", "none")


def test_a_silent_archive_stops_only_the_files_that_it_may_hold(site, is_answering):
    service = on_a_small_disk(site)
    desk, timeout = Desk(site, service), ("--timeout", 30)
    old, new = (("--file", payment_file(site.dir / it, invoices(3, it))) for it in ("old", "new"))
    require(desk.pay(*old).ok, "the old file")
    drop_old_segments(service)
    desk.keep_current()

    is_answering.clear()
    # They take both of the bank's turns to read history, for 50 s.
    for seqno in 1500, 2500:
        statement = site.enter_context(closing(service.connect("replica1")))
        statement.request("GET", f"/v1/transactions?from={seqno}")
    expect((done := desk.pay(*new, *timeout)).ok, "a new file to be paid", done)
    expect(desk.is_left_unread(*old), "a refusal", "none")
    is_answering.set()
    expect(within(LONG, lambda: code(desk.pay(*old)) == "already_sent"), "its rows", "none")
    expect_paid(service, service.paid + 6)


@pytest.mark.parametrize("delay", [4.5, None])
def test_a_new_file_is_paid_after_a_restart_beside_a_slow_archive(site, is_answering, delay):
    drop_old_segments(service := on_a_small_disk(site))
    service.stop()
    service.start()
    require(within(LONG, lambda: service.status("replica1").get("index_complete")), "no index")
    is_answering.delay = delay
    is_answering.clear()
    file = payment_file(site.dir / "new", invoices(3))
    # The slow archive alone takes a minute of this.
    done = Desk(site, service).pay("--file", file, "--timeout", 2 * LONG if delay else LONG)
    require(done.ok or code(done) == "history_unread", done)
    expect(done.ok, "a new file to be paid", done)


@pytest.mark.parametrize(
    ("payments", "is_kept"),
    # The index makes a file of each 131,072.
    [(20_000, True), (170_000, True), (20_000, False)],
)
def test_a_replica_that_restarts_beside_a_silent_archive(site, is_answering, payments, is_kept):
    settings = {"archive": "s3://b/p", "disk_budget": "1MB", "snapshot_every": payments // 20}
    service = site.service(names=["replica1"], **settings)
    desk, data = Desk(site, service), service.data("replica1")
    old, new = (("--file", payment_file(site.dir / it, invoices(3, it))) for it in ("old", "new"))
    require(desk.pay(*old).ok, "the old file")
    service.pay(payments, os.urandom(100).hex())
    await_dropping(service, payments * 0.8)

    def is_saved():
        """A memo begins with the last seqno that was sealed, as a varint."""
        memo, top = data / "index/memo/newest", max(sealed_ends(data))
        start = bytes([top % 128 + 128, top // 128 % 128 + 128, top // 128**2])
        is_last = top + settings["snapshot_every"] > service.seqno
        return is_last and memo.exists() and memo.read_bytes().startswith(start)

    within(LONG, is_saved)
    desk.keep_current()
    service.kill()
    if not is_kept:
        shutil.rmtree(data / "index")
    is_answering.clear()
    service.start()
    require(service.opens(2 * LONG), service.status("replica1"))
    done = desk.pay(*new, "--timeout", 2 * LONG)
    require(done.ok or code(done) == "history_unread", done)
    require(desk.is_left_unread(*old), "the old file was read")
    expect(done.ok, "a new file to be paid", done)
    expect_paid(service, service.paid + 6)


def test_a_stalling_archive_holds_up_no_recovery_through_keepers(site, bucket):
    class Stalling(Bucket):
        """A read never ends, and never falls silent for long enough to be given up."""

        def do_GET(self):
            if "Range" not in self.headers:
                return super().do_GET()
            first, last = self.headers["Range"].removeprefix("bytes=").split("-")
            start, end = (int(first), int(last or 1 << 20)) if first else (0, int(last) - 1)
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {start}-{end}/{end + 1}")
            self.send_header("Content-Length", end + 1 - start)
            self.end_headers()
            while not is_over.wait(3):
                self.wfile.write(b"0")

    is_over = threading.Event()
    site.callback(is_over.set)
    service = kept_service(site, archive="s3://b/p", snapshot_every=250)
    sent = fill(service, 10, 250)
    bucket.RequestHandlerClass = Stalling
    lose_everything(service)

    expect((recovery := service.recover()).ok, "a recovery", recovery)
    again = {id: sent[id] for id in list(sent)[:20]}
    assert places(send(service, [*again, "new"])).items() >= again.items()
