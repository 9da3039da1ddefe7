"""Nodes start again with their disks, and the service takes them back or says what it waits for."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from rigs.disks import hang_disks, mend_disks, slow_disks, use_faulty_disks
from rigs.outages import (
    WATCH,
    expect_payments,
    leader_first,
    lose,
    repeat_until_done,
    replicas,
    takes_payments,
)
from rigs.service import LONG, SAMPLE, expect, kedge, open_segment, require, sealed_ends, within

LONE_SITES = dict(zip((*replicas(5), "spare1"), "aabbcd", strict=True))


def says(service, name, words):
    return within(LONG, lambda: words in (service.status(name).get("message") or ""))


@pytest.mark.parametrize(("lone", "lost"), [("replica5", "spare1"), ("spare1", "replica5")])
def test_a_needed_sites_only_node_restarts_cleanly_while_another_site_is_down(site, lone, lost):
    service = site.service(names=LONE_SITES, sites_needed=3)
    lose(service, lost)
    for _ in range(2):
        service.stop(lone)
        service.start(lone)
        expect_payments(service, *replicas(4))
        require(within(LONG, lambda: service.status(lone).get("state") == "open"), "not open")


@pytest.mark.parametrize(
    ("sites", "lost", "last", "how"),
    [
        (LONE_SITES, ["spare1"], "replica5", "kill"),
        (SAMPLE, ["replica4", "replica5", "replica6"], "replica7", "stop"),
        (SAMPLE, ["replica4", "replica5", "spare1", "spare2"], "spare3", "kill"),
    ],
    ids=["crash", "mate", "mate with a majority"],
)
def test_a_sites_last_node_with_no_witness_names_the_step_that_ends_the_wait(
    site, sites, lost, last, how
):
    service = site.service(names=sites, sites_needed=3)
    lose(service, *lost)
    getattr(service, how)(last)
    service.start(last)
    named = says(service, last, "Start another node of its site")
    expect(named, "the way on", service.status(last).get("message"))
    # Without a majority that number cannot be lowered.
    can_lower = len(set(lost) & set(replicas(7))) < 3

    def advise_rightly():
        said = [service.status(name).get("message") or "" for name in (last, service.leader())]
        # A leader that has made no block yet knows of no shortfall, and says nothing.
        names_the_step = "site back" in said[0] and (not said[1] or "back" in said[1])
        return names_the_step and all(("--sites-needed" in it) == can_lower for it in said)

    expect(within(LONG, advise_rightly), "advice that works", service.status(last).get("message"))
    service.start(lost[-1])
    expect_payments(service, *replicas(3))


@pytest.mark.parametrize("step", ["bring a site back", "lower the number"])
def test_a_lone_replica_that_misses_the_roll_call_names_steps_that_work(site, step):
    service = site.service(names=dict(zip(replicas(7), "aaabbcd", strict=True)), sites_needed=3)
    service.kill()
    service.start(*replicas(5))
    for name in replicas(5):
        named = says(service, name, "a payment needs 3 sites, and the leader hears only from: a, b")
        expect(named, "the true reason", service.status(name).get("message"))
    service.start("replica6")
    assert says(service, "replica6", "bring another site back, or lower the number")
    if step == "bring a site back":
        service.start("replica7")
    else:
        repeat_until_done(kedge, "policy", "--sites-needed", 2, "--dir", service.office)
    expect_payments(service, *replicas(6))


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


@pytest.mark.parametrize(("down", "is_lossless"), [(2, True), (3, False)])
def test_a_closed_replica_promises_a_lossless_recovery_only_if_there_is_one(
    site, down, is_lossless
):
    service = site.service(names=replicas(7))
    lose(service, *replicas(7)[-down:])
    crashed = replicas(4 - down)
    service.kill(*crashed)
    service.start(*crashed)
    advice = "which loses nothing" if is_lossless else "too few disks answer"
    expect(says(service, "replica1", advice), advice, service.status("replica1").get("message"))
    assert service.recover("--dry-run").names("too_few_ledgers") != is_lossless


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


def test_a_recovery_opens_although_a_sites_last_replica_misses_its_roll_call(site):
    service = site.service(names=SAMPLE, sites_needed=3)
    lose(service, "spare1", "spare2", "spare3", "replica4")
    earlier = service.identity.read_text()
    with ThreadPoolExecutor() as pool:
        recovery = pool.submit(service.recover)
        while service.identity.read_text() == earlier and not recovery.done():
            time.sleep(0.0005)
        service.signal(signal.SIGSTOP, "replica5")
        time.sleep(2)
        service.signal(signal.SIGCONT, "replica5")
        expect_payments(service, *replicas(3))
        recovery.result()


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


def test_a_node_that_is_refused_for_want_of_a_witness_adds_nothing_to_the_log(site):
    service = site.service(names=LONE_SITES, sites_needed=3)
    lose(service, "spare1")
    service.kill("replica5")
    leader = service.leader()
    require(says(service, leader, "a payment needs 3 sites"), "no site is missed")
    service.start("replica5")
    require(says(service, "replica5", "Start another node of its site"), "it was not refused")

    def has_grown():
        before = open_segment(service.data(leader)).read_bytes()
        return within(3, lambda: open_segment(service.data(leader)).read_bytes() != before)

    # A change of leader adds a block too, but not time after time.
    expect(not all(has_grown() for _ in range(5)), "a log at rest", "more and more blocks")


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


@pytest.mark.parametrize("returning", [("spare1", "spare2", "spare3"), ("replica6", "replica7")])
def test_a_needed_site_catches_up_from_before_the_leaders_log(site, returning):
    service = site.service(names=SAMPLE, sites_needed=3)
    lose(service, *returning)
    service.pay(2500)
    staying = [name for name in service.names if name not in returning]

    def start_from_a_snapshot():
        return all((service.status(name).get("snapshot_seqno") or 0) > 1000 for name in staying)

    require(within(LONG, start_from_a_snapshot), "no snapshot")
    service.kill(*staying)
    service.start(*replicas(5))
    require(says(service, service.leader(), "sites"), "no site is missed")
    service.start(*returning)
    expect_payments(service, *replicas(5))


@pytest.mark.parametrize("returning", [("spare1", "spare2", "spare3"), ("replica6", "replica7")])
def test_a_needed_site_catches_up_past_segments_that_a_disk_budget_has_dropped(site, returning):
    (archive := site.dir / "archive").mkdir()
    service = site.service(names=SAMPLE, sites_needed=3, archive=archive, disk_budget="150kB")
    lose(service, *returning)
    service.pay(110_000, "x" * 1000)  # More than a leader keeps in memory.

    def have_dropped_the_first():
        service.pay(250)
        return all(min(sealed_ends(service.data(name)), default=0) > 3000 for name in replicas(5))

    require(within(LONG, have_dropped_the_first), "no segment was dropped")
    service.kill(*(name for name in list(SAMPLE)[5:] if name not in returning))
    require(within(LONG, lambda: not takes_payments(service, "replica1")), "payments flow")
    service.start(*returning)
    expect_payments(service, *replicas(5))


def test_a_sole_replicas_needed_site_catches_up_past_dropped_segments(site):
    (archive := site.dir / "archive").mkdir()
    returning = ("spare2", "spare3")
    names = {"replica1": "a"} | dict.fromkeys(("spare1", *returning), "b")
    service = site.service(names=names, sites_needed=2, archive=archive, disk_budget="150kB")
    lose(service, *returning)
    service.pay(110_000, "x" * 1000)  # More than a leader keeps in memory.

    def has_dropped_the_first():
        service.pay(250)
        return min(sealed_ends(service.data("replica1")), default=0) > 3000

    require(within(LONG, has_dropped_the_first), "no segment was dropped")
    service.kill("spare1")
    require(within(LONG, lambda: not takes_payments(service, "replica1")), "payments flow")
    service.start(*returning)
    expect_payments(service, "replica1")
    assert service.balance() > service.paid
