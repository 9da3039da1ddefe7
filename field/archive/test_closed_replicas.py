"""Replicas that cannot open say what the archive lacks, and upload it."""

import threading

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.bucket import Bucket
from rigs.disks import library
from rigs.operators import FIVE, await_evidence, settle
from rigs.outages import leader_first, lose_every_disk, pay_while_pausing
from rigs.service import LONG, THREE, expect, open_segment, require, within


@pytest.mark.parametrize("flags", [(), ("--hold",)])
def test_a_replica_that_restarts_alone_counts_and_uploads_its_last_payments(site, flags):
    service, archive = archived_service(site)
    pay_into_archive(service, 100)
    away = archive.rename(site.dir / "away")
    service.pay(2400)
    acknowledged = service.seqno
    # A crash in the middle of a seal has its own test.
    await_evidence(service, "replica1")
    # This block signs the commit of those before it.
    service.pay(1)
    settle(service)
    service.kill()
    service.start("replica1", flags=flags)

    def unarchived():
        return service.status("replica1").get("unarchived")

    require(within(LONG, lambda: unarchived() is not None), "it never counts")
    expect(unarchived() > 2400, "every payment to count", unarchived())
    away.rename(archive)
    is_level = within(LONG, lambda: unarchived() in (0, 1))
    drill = service.offline("rehearse", archive)
    expect(is_level and drill.json["seqno"] >= acknowledged, "them in the archive", drill)


# No segment is sealed but the first.
STUCK_SEALS = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    if (strstr(from, "-open-") && !strstr(to, "-open-") && !strstr(to, "00000000000000000001-"))
        for (;;) pause();
    return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
"""


def test_the_archive_of_a_replica_that_crashed_in_a_seal_passes_the_drill(site):
    service, archive = archived_service(site, names=["replica1"])
    service.stop()
    service.environments["replica1"] = {"LD_PRELOAD": str(library(site, "seals", STUCK_SEALS))}
    service.start()
    service.pay(2400)
    acknowledged, data = service.seqno, service.data("replica1")
    service.pay(1)
    settle(service)
    require(within(LONG, lambda: len([*data.glob("ledger/*-open-*")]) == 2), "no seal has begun")
    service.kill()
    service.start("replica1", flags=["--hold"])
    require(within(LONG, lambda: service.status("replica1").get("unarchived") in (0, 1)), "late")
    drill = service.offline("rehearse", archive)
    require(drill.ok or drill.names("a recovery would keep those payments"), drill)
    expect(drill.ok and drill.json["seqno"] >= acknowledged, "a drill that passes", drill)


def test_a_replica_that_restarts_alone_beside_keepers_uploads_its_last_payments(site):
    service, archive = archived_service(site)
    require(within(LONG, lambda: service.status("replica1").get("opening_archived")), "no archive")
    service.pay(1, "before the crash")
    service.pay(1)
    require(within(LONG, lambda: service.is_current("replica1")), "replica1 lags")
    service.kill(*THREE)
    service.start("replica1")

    def is_uploaded():
        return any(b"before the crash" in run.read_bytes() for run in runs(archive))

    expect(within(20, is_uploaded), "the payment in the archive", runs(archive))


def has_uploaded(service, *names):
    return within(LONG, lambda: all(service.status(it).get("unarchived") == 0 for it in names))


def restart_one_after_paying(service, count):
    """Gives the name of one that has the payments, which a leader with a slow disk may not."""

    def held_by(name):
        files = (service.data(name) / "ledger").iterdir()
        return max(file.read_bytes().count(b"the last request") for file in files)

    service.pay(count - (last := min(count, 250)))
    service.pay(last, "the last request")
    service.kill()
    service.start(name := max(THREE, key=held_by))
    return name


# With 1,000 the last request fills a segment.
@pytest.mark.parametrize("count", [1, 1000])
def test_the_payment_just_before_a_power_cut_outlasts_every_disk(site, count):
    service, archive = archived_service(site)
    pay_into_archive(service, 100)
    balance = service.balance()
    name = restart_one_after_paying(service, count)
    expect(has_uploaded(service, name), "its whole log in the archive", service.status(name))
    expect((audit := service.offline("audit", archive)).ok, "a sound archive", audit)
    lose_every_disk(service)
    require((recovery := service.recover_as_advised()).ok, recovery)
    expect(abs(service.balance() - balance) == count, "the last payments", recovery)


def test_replicas_that_elect_a_leader_and_lack_their_keepers_upload_every_payment(site):
    service, archive = archived_service(site)
    require(within(LONG, lambda: service.status("replica1").get("opening_archived")), "no archive")
    service.pay(1)
    service.kill()
    service.start(*THREE)
    expect(has_uploaded(service, *THREE), "their logs in the archive", service.status("replica1"))
    drill = service.offline("rehearse", archive)
    expect(drill.ok and drill.json["seqno"] >= service.seqno, f"seqno {service.seqno}", drill)


def test_an_end_that_never_committed_is_uploaded_and_is_no_witness_of_a_loss(site):
    service, archive = archived_service(site, names=FIVE)
    pay_into_archive(service, 10)
    payment = {"from": "A", "to": "B", "amount": 1, "currency": "EUR", "reference": "in vain"}

    def strand_a_block():
        require(service.opens(LONG), "closed")
        leader, *others = leader_first(service)
        pay_while_pausing(service, leader, others, [payment] * 50)
        service.kill(*others)
        if b"in vain" in open_segment(service.data(leader)).read_bytes():
            return leader, others
        service.start(*others)
        return None

    require(stranded := within(LONG, strand_a_block), "no leader took the request")
    leader, others = stranded

    def is_uploaded():
        return any(
            b"in vain" in end.read_bytes()
            for end in archive.glob("unconfirmed/*.entries." + "?" * 16)
        )

    expect(within(LONG, is_uploaded), "the open leader's end", service.status(leader))
    service.kill(leader)
    service.start(*others, flags=("--hold",))
    recovery = service.recover()
    expect(recovery.ok and recovery.json["completeness"] == "keepers", "no loss", recovery)


def test_a_closed_replica_whose_upload_hangs_raises_the_alarm(site, bucket, monkeypatch):
    service = site.service(archive="s3://b/ledger")
    pay_into_archive(service, 10)
    site.callback((ends := threading.Event()).set)
    monkeypatch.setattr(Bucket, "do_PUT", lambda _: ends.wait())
    name = restart_one_after_paying(service, 10)
    is_raised = within(LONG, lambda: service.status(name).get("archive_failing"))
    expect(is_raised, "the alarm", service.status(name))
