"""No payment waits for the archive for longer than is promised, unless an alarm says so."""

import threading
import time

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.bucket import Bucket
from rigs.service import LONG, expect, known_issue, require, within


def test_uploads_that_hang_raise_the_alarm_on_every_replica_until_they_end(
    site, bucket, monkeypatch
):
    takes_uploads, put = threading.Event(), Bucket.do_PUT
    monkeypatch.setattr(Bucket, "do_PUT", lambda request: takes_uploads.wait() and put(request))
    site.callback(takes_uploads.set)
    takes_uploads.set()
    service = site.service(archive="s3://b/ledger")
    pay_into_archive(service, 10)
    takes_uploads.clear()
    service.pay(10)

    def failing():
        return {service.status(name).get("archive_failing") for name in service.replicas}

    expect(within(LONG, lambda: failing() == {True}), "the alarm", service.alarms())
    takes_uploads.set()
    has_ended = within(LONG, lambda: failing() == {False} and service.is_archived())
    expect(has_ended, "the alarm to end", service.alarms())


def test_replicas_that_keep_crashing_still_upload(site):
    """No run of theirs lasts the 8 s for which new entries wait."""
    service, archive = archived_service(site)
    pay_into_archive(service, 1100)
    service.pay(1, "before the crashes")

    def is_uploaded():
        return any(b"before the crashes" in run.read_bytes() for run in runs(archive))

    deadline = time.monotonic() + LONG
    while not is_uploaded() and time.monotonic() < deadline:
        service.kill()
        service.start()
        require(service.opens(LONG), "it did not reopen")
        within(4, is_uploaded)
    expect(is_uploaded(), "the payment in the archive", runs(archive))


def test_a_restart_does_not_begin_the_alarms_count_again(site, bucket, monkeypatch):
    service = site.service(archive="s3://b/ledger", names=["replica1"])
    pay_into_archive(service, 10)
    site.callback((ends := threading.Event()).set)
    monkeypatch.setattr(Bucket, "do_PUT", lambda _: ends.wait())
    service.pay(10)

    def is_raised_in_a_short_run():
        service.kill()
        service.start()
        return within(10, lambda: service.status("replica1").get("archive_failing"))

    expect(within(LONG, is_raised_in_a_short_run), "the alarm", service.alarms())


@pytest.mark.parametrize(
    ("count", "seconds"),
    [
        (1, 1),
        (100, 1),
        (1, 2),
        pytest.param(
            100, 6, marks=known_issue("segments are stored one after another", always=False)
        ),
    ],
)
def test_a_slow_archive_trails_by_15_s_at_most(site, bucket, monkeypatch, count, seconds):
    """Each request takes so many `seconds`. A `count` of 100 seals a segment every 5 s."""
    service = site.service(archive="s3://b/ledger")
    pay_into_archive(service, 10)
    reply, uploads, paid = Bucket.reply, [], {}

    def reply_slowly(request, *words, **headers):
        if request.command == "PUT":
            uploads.append((time.monotonic(), bucket.objects[request.path[3:]]))
        time.sleep(seconds)
        reply(request, *words, **headers)

    def lag(reference):
        stored = (when for when, body in uploads if reference.encode() in body)
        return min(stored, default=time.monotonic() + LONG) - paid[reference]

    monkeypatch.setattr(Bucket, "reply", reply_slowly)
    for number in range(60):
        service.pay(count, reference := f"<{number} of the slow ones>")
        paid[reference] = time.monotonic()
        time.sleep(0.5)
    within(LONG, lambda: lag(reference) < LONG)
    is_told = "the archive is late" in "".join(map(service.log, service.names))
    require(is_told or max(map(lag, paid)) < 20, "it was late, and no alarm said so")
    expect(max(map(lag, paid)) <= 15, "15 s at most", [round(lag(it)) for it in paid])
