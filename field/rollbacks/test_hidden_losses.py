"""Replicas and keepers are put back from images, and recovered. Then one with more returns."""

import re
import shutil

import pytest

from rigs.operators import is_lossless
from rigs.outages import replicas
from rigs.service import LONG, empty, expect, kedge, require, sealed_ends, within

ROLLED, GOOD = replicas(4), "replica5"


def lose_payments_unsaid(site, paid_since, spares=(), **settings):
    """Gives the service, and the last seqno before the payments that are lost."""
    service = site.service(names=[*replicas(5), *spares], **settings)
    rolled = [*ROLLED, *spares, *service.keepers]
    service.pay(1)
    require(service.opens(LONG), "some replica is behind")
    service.kill()
    for name in rolled:
        shutil.copytree(service.node(name), site.dir / name)
    service.start()
    require(service.opens(LONG), "closed")
    fork = service.status(GOOD)["commit"]
    for _ in range(3):
        service.pay(30, "lost")
    require(service.opens(LONG), "some replica is behind")
    require(not settings or within(LONG, lambda: sealed_ends(service.data(GOOD))), "nothing sealed")

    service.kill()
    for name in rolled:
        shutil.rmtree(service.node(name))
        shutil.copytree(site.dir / name, service.node(name))
    service.start(*rolled)
    if paid_since:
        service.pay(paid_since)
    require(service.recover().ok, "no recovery")
    return service, fork


@pytest.mark.parametrize("has_new_certificate", [False, True])
@pytest.mark.parametrize("paid_since", [0, 200])
def test_a_good_disk_that_returns_after_a_recovery_stops_the_service(
    site, paid_since, has_new_certificate
):
    service, fork = lose_payments_unsaid(site, paid_since)
    if has_new_certificate:
        shutil.copy(service.identity, service.node(GOOD) / "service.pem")
    service.start(GOOD)

    def has_stopped(name):
        status = service.status(name)
        said = f"what follows seqno {fork}."
        return status.get("state") == "recovering" and any(
            alarm.startswith(f"disks were rolled back: {GOOD}") and said in alarm
            for alarm in status["alarms"]
        )

    stopped = within(LONG, lambda: all(map(has_stopped, ROLLED)))
    expect(stopped, f"every replica to stop, and name seqno {fork}", service.status("replica1"))
    service.kill(*ROLLED)
    service.start(*ROLLED)
    assert within(LONG, lambda: all(map(has_stopped, ROLLED)))

    service.lose_keepers()
    refused = service.recover()
    assert not refused.ok and refused.names(f"--accept-loss-after {fork}"), refused.text
    accepted = service.recover("--accept-loss-after", fork)
    assert accepted.ok, accepted
    service.kill(GOOD)
    service.start(GOOD)
    service.pay(1)
    assert not within(6, lambda: any(map(has_stopped, ROLLED)))
    service.pay(1)


def test_a_loss_that_has_stopped_the_service_is_recorded_although_the_keepers_agree(site):
    service, fork = lose_payments_unsaid(site, 0)
    service.start(GOOD)
    has_stopped = within(LONG, lambda: "were rolled back" in str(service.status(ROLLED[0])))
    require(has_stopped, "the service did not stop")

    recovery = service.recover()
    expect(not is_lossless(recovery), f"no word that nothing is lost after {fork}", recovery)


@pytest.mark.parametrize("has_new_certificate", [False, True])
def test_the_recovery_that_accepts_the_loss_ends_every_alarm_that_calls_for_it(
    site, has_new_certificate
):
    service, fork = lose_payments_unsaid(site, 0)
    if has_new_certificate:
        shutil.copy(service.identity, service.node(GOOD) / "service.pem")
    service.start(GOOD)

    def alarmed():
        statuses = {name: service.status(name) for name in service.names}
        return {name for name, status in statuses.items() if "were rolled back" in str(status)}

    require(within(LONG, lambda: alarmed() >= set(ROLLED)), "the service did not stop")
    service.lose_keepers()
    accepted = service.recover("--accept-loss-after", fork, "--onto", ",".join(replicas(5)))
    require(accepted.ok, accepted)
    shutil.copy(service.identity, service.node(GOOD) / "service.pem")
    service.pay(1)
    for _ in range(2):
        require(service.opens(LONG), "closed")
        expect(within(LONG, lambda: not alarmed()), "no alarm of a loss", service.alarms())
        service.stop(GOOD)
        service.start(GOOD)
    listed = kedge("lost", "--data", service.data(GOOD))
    expect(listed.names("lost") and listed.names(fork + 90), "the lost payments", listed.text)


@pytest.mark.parametrize("has_new_certificate", [False, True])
def test_a_good_disk_whose_seat_went_to_a_spare_finds_the_loss(site, has_new_certificate):
    service, fork = lose_payments_unsaid(site, 200, spares=["spare1"])
    require(GOOD not in within(LONG, lambda: service.status("replica1"))["voters"], "it has a seat")
    if has_new_certificate:
        shutil.copy(service.identity, service.node(GOOD) / "service.pem")
    service.start(GOOD)
    said = f"went on from seqno {fork} without the rest. No recovery admits that"
    expect(within(LONG, lambda: said in service.log(GOOD)), "an alarm", service.log(GOOD)[-300:])
    listed = kedge("lost", "--data", service.data(GOOD))
    expect(listed.ok and listed.json["count"] == 90, "the 90 lost payments", listed.text[-400:])
    is_shown = within(LONG, lambda: said in str(service.status("replica1").get("alarms")))
    expect(is_shown, "the alarm on the replicas too", service.status("replica1"))
    service.pay(1)


def test_a_good_disk_that_lacks_the_segment_where_they_part_dates_the_loss_early(site):
    service, fork = lose_payments_unsaid(site, 200, snapshot_every=20)
    min(service.data(GOOD).glob("ledger/*.segment")).unlink()
    service.start(GOOD)
    stopped = within(LONG, lambda: service.status(ROLLED[0]).get("state") == "recovering")
    expect(stopped, "the service to stop", service.status(ROLLED[0]))
    said = service.status(ROLLED[0])["message"]
    expect(
        int(re.search(r"what follows seqno (\d+)\.", said)[1]) <= fork, f"a loss from {fork}", said
    )


def test_rot_on_a_disk_that_returns_after_an_accepted_loss_stops_nothing(site):
    service = site.service(names=replicas(5), snapshot_every=100)
    for _ in range(25):
        service.pay(10)
    backup, kept = service.back_up(site.dir / "backup"), service.seqno
    for _ in range(30):
        service.pay(10)

    def holding_the_last_kept():
        segments = service.data(GOOD).glob("ledger/*-*-*.segment")
        ranges = ((path, path.name.split("-")[:2]) for path in segments if "open" not in path.name)
        return [path for path, (first, last) in ranges if int(first) <= kept < int(last)]

    require(service.opens(LONG) and within(LONG, holding_the_last_kept), "it is not sealed")
    service.kill()
    service.lose_keepers()
    for name in ROLLED:
        empty(service.data(name))
    shutil.copytree(backup, service.data(ROLLED[0]), dirs_exist_ok=True)
    service.start(*ROLLED)
    require(service.recover_as_advised("--onto", ",".join(replicas(5))).ok, "no recovery")
    (segment,) = holding_the_last_kept()
    rotten = bytearray(segment.read_bytes())
    rotten[len(rotten) * 2 // 3] ^= 1
    segment.write_bytes(rotten)
    shutil.copy(service.identity, service.node(GOOD) / "service.pem")
    service.start(GOOD)

    said = within(
        LONG, lambda: [it for it in service.status(GOOD).get("alarms", []) if "went on" in it]
    )
    expect(said and "as the operators accepted" in said[0], "an accepted loss", said)
    assert not within(6, lambda: service.status(ROLLED[0]).get("state") == "recovering")
    service.pay(1)
