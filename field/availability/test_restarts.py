"""Nodes start again with their disks, and the service takes them back or says what it waits for."""

import signal
import time

import pytest

from rigs.disks import hang_disks, mend_disks, slow_disks, use_faulty_disks
from rigs.outages import (
    WATCH,
    expect_payments,
    leader_first,
    lose,
    replicas,
)
from rigs.service import LONG, expect, require, within


def says(service, name, words):
    return within(LONG, lambda: words in (service.status(name).get("message") or ""))


def test_a_replica_that_is_cut_off_does_not_say_that_the_service_is_closed(isolated_site):
    service = isolated_site.service(names=replicas(7))
    *others, last = leader_first(service)
    service.kill(last)
    isolated_site.network.cut(service.ports_of(last), service.ports_of(*others[:3]))
    service.start(last)
    expect_payments(service, *others)

    def says_why():
        status = service.status(last)
        # It opens if the lead has moved to a replica that it reaches.
        return status.get("state") == "open" or "mend the links" in status.get("message", "")

    expect(within(LONG, says_why), "the links to be named", service.status(last).get("message"))


@pytest.mark.parametrize("down", [2, 3])
def test_a_closed_replica_promises_the_lossless_recovery_that_the_keepers_allow(site, down):
    service = site.service(names=replicas(7))
    lose(service, *replicas(7)[-down:])
    crashed = replicas(4 - down)
    service.kill(*crashed)
    service.start(*crashed)
    require(says(service, "replica1", "run a recovery"), service.status("replica1").get("message"))
    advice = service.status("replica1").get("message")
    expect("too few disks" not in advice and "loses nothing" in advice, "no doubt", advice)
    assert service.recover("--dry-run").json["completeness"] == "keepers"


def test_three_crashed_replicas_name_the_one_that_they_wait_for(site):
    service = site.service(names=replicas(7))
    lose(service, "replica7")
    service.kill(*replicas(3))
    service.start(*replicas(3))
    assert says(service, "replica1", "This one waits for: replica7. Start them")
    service.start("replica7")
    expect_payments(service, *replicas(7))


@pytest.mark.parametrize("is_idle", [False, True])
def test_a_replica_restarts_cleanly_while_two_are_down_and_a_disk_hangs(site, is_idle):
    use_faulty_disks(site)
    service = site.service(names=replicas(7))
    lose(service, *replicas(7)[5:])
    leader, hung, name, *_ = filter(service.is_running, leader_first(service))
    hang_disks(service, hung)
    if not is_idle:
        expect_payments(service, leader)
    service.stop(name)
    service.start(name)
    expect_payments(service, leader, name)


def test_a_replica_restarts_cleanly_while_three_are_down_and_another_is_slow_to_answer(site):
    service = site.service(names=replicas(7))
    lose(service, *leader_first(service)[4:])
    running = list(filter(service.is_running, leader_first(service)))
    slow, name = running[1:3]
    service.signal(signal.SIGSTOP, slow)
    service.signal(signal.SIGTERM, name)
    time.sleep(0.6)
    service.signal(signal.SIGCONT, slow)
    service.processes[name].wait()
    service.start(name)
    expect_payments(service, *running)


def test_a_replica_restarts_cleanly_twice_in_a_row(site):
    use_faulty_disks(site)
    service = site.service(names=replicas(7))
    lose(service, *replicas(7)[4:])
    name = next(filter(service.is_running, leader_first(service)[1:]))
    service.stop(name)
    slow_disks(service, 150, name)  # Widens the time between its catching up and `open`.
    service.start(name)
    within(WATCH, lambda: "catching up with the leader" in service.log(name))
    service.stop(name)
    mend_disks(service, name)
    service.start(name)
    expect_payments(service, *replicas(4))


def test_a_replica_restarts_cleanly_during_the_election_that_the_third_loss_brings(site):
    service = site.service(names=replicas(7))
    lose(service, *leader_first(service)[-2:])
    leader, name, *others = filter(service.is_running, leader_first(service))
    service.kill(leader)
    service.stop(name)
    service.start(name)
    expect_payments(service, name, *others)


@pytest.mark.parametrize(("is_needed", "are_dark"), [(False, False), (True, False), (True, True)])
def test_a_voter_rejoins_although_all_that_it_knew_were_replaced(request, is_needed, are_dark):
    site = request.getfixturevalue("isolated_site" if are_dark else "site")
    service = site.service()
    service.prepare("replica4", "replica5")
    service.start("replica4", "replica5")
    service.stop("replica3")
    for old, new in [("replica1", "replica4"), ("replica2", "replica5")]:
        service.operate("replica", "replace", old, new, "--timeout", LONG)
        within(WATCH, lambda old=old: not service.is_running(old))
        service.kill(old)
        service.pay(1)
    if are_dark:
        site.network.block(service.ports_of("replica1", "replica2"))
    if is_needed:
        service.kill("replica4", "replica5")
        service.start("replica4", "replica5")
    service.start("replica3")
    rejoined = within(LONG, lambda: service.is_current("replica3"))
    expect(rejoined, "the voter to rejoin", service.status("replica3").get("message"))


def test_a_voter_follows_a_recovery_although_all_that_it_knew_were_replaced(site):
    service, new = site.service(), replicas(7)[3:]
    service.kill("replica3")
    service.prepare(*new)
    service.start(*new)
    for old, name in zip(replicas(2), new, strict=False):
        service.operate("replica", "replace", old, name, "--timeout", LONG)
        within(WATCH, lambda old=old: not service.is_running(old))
        service.kill(old)
    for name in new[2:]:
        service.operate("replica", "add", name, "--timeout", LONG)
    require((recovery := service.recover()).ok, recovery)
    service.pay(1)
    service.start("replica3")
    rejoined = within(LONG, lambda: service.is_current("replica3"))
    expect(rejoined, "the voter to follow", service.log("replica3")[-300:])
