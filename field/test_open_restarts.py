"""Known issues: replicas start again with their disks, and the service does not take them back."""

import shutil
import signal

from disks import mend_disks, slow_disks, use_faulty_disks
from outages import WATCH, expect_payments, leader_first, lose, replicas, takes_payments
from rig import LONG, SAMPLE, empty, expect, known_issue, require, within


@known_issue("with one of seven down, three that crash together stay out until it returns")
def test_three_crashed_replicas_rejoin_while_a_fourth_is_down(site):
    service = site.service(names=replicas(7))
    lose(service, "replica7")
    service.kill(*replicas(3))
    service.start(*replicas(3))
    expect_payments(service, *replicas(6), seconds=WATCH)


@known_issue("with three down, a site's last replica is not taken back after a clean restart")
def test_the_last_replica_of_a_needed_site_restarts_cleanly(site):
    service = site.service(names=SAMPLE, sites_needed=3)
    lose(service, "replica4", "replica5", "replica6")
    service.stop("replica7")
    service.start("replica7")
    expect_payments(service, "replica7", *replicas(3), seconds=WATCH)


@known_issue("with three down, a second clean restart before `open` closes the service")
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
    expect_payments(service, *replicas(4), seconds=WATCH)


@known_issue("a voter that was down while all the others were replaced never rejoins")
def test_a_voter_rejoins_although_all_that_it_knew_were_replaced(site):
    service = site.service()
    service.prepare("replica4", "replica5")
    service.start("replica4", "replica5")
    service.stop("replica3")
    for old, new in [("replica1", "replica4"), ("replica2", "replica5")]:
        service.operate("replica", "replace", old, new, "--timeout", LONG)
        within(WATCH, lambda old=old: not service.is_running(old))
        service.kill(old)
        service.pay(1)
    service.start("replica3")
    rejoined = within(WATCH, lambda: service.is_current("replica3"))
    expect(rejoined, "the voter to rejoin", service.status("replica3").get("message"))


@known_issue("two disks that are rolled back just after a payment, behind a cut, lose it")
def test_two_rollbacks_just_after_a_payment_do_not_lose_it(isolated_site):
    service, network = isolated_site.service(names=replicas(7)), isolated_site.network
    service.pay(1)
    require(service.opens(LONG), "the replicas lag")
    names = leader_first(service)
    near, far = names[:4], names[4:]
    rolled_back, crashed = near[2:], far[:2]
    for name in rolled_back:
        service.kill(name)
        shutil.copytree(service.data(name), service.node(name) / "image")
        service.start(name)
        require(service.opens(LONG), f"{name} did not come back")

    network.cut(service.ports_of(*near), service.ports_of(*far))
    paid = within(LONG, lambda: any(takes_payments(service, name, 100) for name in near))
    require(paid, "four of seven took no payment")
    service.kill(*crashed, *rolled_back)
    for name in rolled_back:
        empty(service.data(name))
        shutil.copytree(service.node(name) / "image", service.data(name), dirs_exist_ok=True)
    service.signal(signal.SIGSTOP, far[2])  # It must hear nothing while the cut moves.
    network.heal()
    network.cut(service.ports_of(*near[:2]), service.ports_of(*rolled_back, *far))
    service.signal(signal.SIGCONT, far[2])
    service.start(*crashed, *rolled_back)

    shown = within(WATCH, lambda: service.call(far[2], "/v1/accounts/B")[1].get("balance"))
    expect(not shown or shown > 100, "no answer, or every acknowledged payment", shown)
