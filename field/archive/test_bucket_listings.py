"""A recovery reads all of a bucket, or says that it could not."""

import shutil
import threading

import pytest

from rigs.bucket import Bucket
from rigs.operators import await_archive, await_evidence, await_signed
from rigs.outages import begin_recovery
from rigs.service import LONG, empty, expect, require, within

RUNS = 200


def frames(data):
    while data:
        length = 16 + int.from_bytes(data[4:8], "big")
        yield data[:length]
        data = data[length:]


def divide_into_runs(objects):
    """Gives the open segment the runs that a quiet half hour would."""
    names = sorted(name for name in objects if name.startswith("p/unsealed/"))
    stem, entries = names[0].rsplit("-", 2)[0], {}
    for name in (name for name in names if name.startswith(stem)):
        head, *rest = frames(objects.pop(name))
        entries |= {int.from_bytes(entry[24:32], "big"): entry for entry in rest}
    ends = [min(entries), *range(max(entries) + 2 - RUNS, max(entries) + 2)]
    for number in range(1, RUNS + 1):
        first, end = ends[number - (number & -number)], ends[number]
        name = f"{stem}-{end ^ (2**64 - 1):016x}-{first:016x}.entries"
        objects[name] = head + b"".join(entries[index] for index in range(first, end))


def archive_all(service):
    require(within(LONG, lambda: service.opens(0) and service.is_archived()), "not archived")
    service.kill()
    service.lose_keepers()
    empty(service.data("replica1"))


def test_stray_keys_and_odd_listings_hide_no_run(site, bucket):
    service = site.service(names=["replica1"], archive="s3://b/p")
    service.pay(1000)
    await_evidence(service, "replica1")
    for _ in range(RUNS + 10):
        service.pay(1)
    archive_all(service)
    divide_into_runs(bucket.objects)
    archived, reached = bucket.objects, {}
    for oddity in ("p/unsealed/", "p/unsealed//stray", "no order", "no start-after"):
        bucket.objects, bucket.quirk = archived | {oddity: b""}, oddity
        service.start()
        within(LONG, lambda: service.status("replica1"))
        planned = service.recover("--dry-run", "--accept-loss", "--plan", site.dir / "plan.json")
        reached[oddity] = planned.json.get("seqno")
        (site.dir / "plan.json").unlink(missing_ok=True)
        service.kill()
    expect(set(reached.values()) == {service.seqno}, service.seqno, reached)


@pytest.mark.parametrize("quirk", ["no route", "a web page"])
def test_a_bucket_that_cannot_be_listed_is_not_empty(site, bucket, quirk):
    service = site.service(names=["replica1"], archive="s3://b/p")
    service.pay(500)
    backup = service.back_up(site.dir / "backup")
    service.pay(1500)
    archive_all(service)
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    bucket.quirk = quirk
    service.start()
    within(LONG, lambda: service.status("replica1"))
    recovery = service.recover_as_advised()
    expect(not recovery.ok and recovery.names("archive_unread"), "archive_unread", recovery)


@pytest.mark.parametrize("setting", ["is kept", "is taken out"])
def test_a_silent_bucket_holds_up_no_recovery_without_the_archive(site, bucket, setting):
    answers = threading.Event()
    answers.set()
    site.callback(answers.set)

    class Silent(Bucket):
        def reply(self, *words, **headers):
            answers.wait()
            super().reply(*words, **headers)

    bucket.RequestHandlerClass = Silent
    service = site.service(archive="s3://b/p")
    service.pay(2500)
    await_evidence(service, *service.replicas)
    await_signed(service, *service.replicas)
    await_archive(service)
    backup = service.back_up(site.dir / "backup", "reach")
    # The last cut's evidence may have followed the last payment.
    last = service.offline("rehearse", backup).json["seqno"]
    require(last >= service.seqno, "the backup lacks payments")
    service.stop()
    answers.clear()
    for name in service.names if setting == "is taken out" else ():
        file = service.node(name) / "node.toml"
        file.write_text(file.read_text().replace('archive = "s3://b/p"', ""))
    service.restore(backup)
    flags = "--without-archive", "--accept-loss-after", str(last)
    command = begin_recovery(site, service, *flags)
    within(LONG, lambda: command.poll() is not None)
    expect(command.poll() == 0, "a recovery", command.poll())
