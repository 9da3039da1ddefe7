"""The service moves to other keepers by a recovery that it runs itself."""

from rigs.bank_programs import Desk, pays, running
from rigs.disasters import expect_nothing_lost, kept_service, lose_everything, machine_images
from rigs.keepers import directory_now, heard, name_keepers, says
from rigs.service import KEEPERS, LONG, THREE, release, require, within
from rigs.unattended import await_spares, has_alarm


def add(service, *names):
    service.prepare(*names)
    service.start(*names)
    service.operate("keeper", "add", *names, "--timeout", LONG)


def listed(service):
    return tuple(directory_now(service)["listed_keepers"])


def has_woken(service, name):
    """It may have no certificate with which to give its status."""
    return "this keeper counts," in service.log(name)


def restart(service, *names):
    for name in names:
        service.stop(name)
        service.start(name)
        is_open = within(LONG, lambda name=name: service.status(name).get("state") == "open")
        require(is_open, f"{name} did not return")


def test_two_dead_keepers_are_replaced_and_a_bank_follows(site):
    service = kept_service(site)
    bank = running(site, Desk(service, site.dir / "desk"))
    service.kill(*KEEPERS[:2])
    add(service, "keeper6")
    assert pays(bank) == "settled"
    add(service, "keeper7")
    service.operate("keeper", "remove", *KEEPERS[:2], "--timeout", LONG)
    assert listed(service) == (*KEEPERS[2:], "keeper6", "keeper7")
    service.kill(*KEEPERS[2:4])
    assert pays(bank) == "settled"
    assert not has_alarm(service, "recover")
    service.paid += 3
    lose_everything(service)
    expect_nothing_lost(service, service.recover())


def test_a_replica_that_is_down_keeps_its_seat(site):
    five = (*THREE, "replica4", "replica5")
    service = site.service(names=[*five, "spare1"])
    service.kill("replica5")
    add(service, "keeper4")
    assert tuple(it["name"] for it in directory_now(service)["replicas"]) == five
    service.start("replica5")
    service.pay(1)
    assert service.opens()


def test_a_newcomer_that_cannot_wake_is_not_listed_and_can_be_removed(isolated_site):
    service = isolated_site.service()
    service.kill("keeper1")
    service.prepare("keeper4")
    isolated_site.network.cut(service.ports_of("keeper4"), service.ports_of("keeper3"))
    service.start("keeper4")
    name_keepers(service, "keeper4")
    assert says(service, "keeper4", "mend the links to them: keeper1, keeper3")
    assert within(LONG, lambda: has_alarm(service, "keeper4 does not count"))
    service.pay(1)
    assert listed(service) == KEEPERS[:3]
    service.operate("keeper", "remove", "keeper4", "--timeout", LONG)
    assert within(LONG, lambda: not has_alarm(service, "keeper4"))


def test_a_newcomer_that_has_missed_its_successor_stops_no_recovery(isolated_site):
    service = isolated_site.service()
    service.kill("keeper1")
    service.prepare("keeper4")
    isolated_site.network.cut(service.ports_of("keeper4"), service.ports_of(*THREE))
    name_keepers(service, "keeper4")
    service.pay(1)
    service.pay(1)  # Its block shows that the name is released.
    service.start("keeper4")
    require(within(LONG, lambda: has_woken(service, "keeper4")), "it has not woken")
    put_back = machine_images(service, "keeper4")
    isolated_site.network.heal()
    require(within(LONG, lambda: listed(service) == KEEPERS[:4]), "it is not listed")
    service.pay(1)
    lose_everything(service)
    put_back()
    service.start("keeper4")
    assert within(LONG, lambda: has_woken(service, "keeper4"))
    expect_nothing_lost(service, service.recover())


def test_a_change_waits_until_the_keepers_are_upgraded(site):
    with release("0.5.0"):
        service = site.service()
    restart(service, *THREE, *KEEPERS[:2])
    service.prepare("keeper4")
    service.start("keeper4")
    name_keepers(service, "keeper4")
    assert within(LONG, lambda: has_alarm(service, "keeper3 runs an earlier release"))
    service.pay(1)
    assert heard(service)["listed"] == list(KEEPERS[:3])
    # The change may begin at once, and the old certificate then shows no node's status.
    service.stop("keeper3")
    service.start("keeper3")
    assert within(LONG, lambda: listed(service) == KEEPERS[:4])
    assert within(LONG, lambda: service.status("keeper3").get("state") == "open")
    service.pay(1)
    assert service.balance() == service.paid


def test_a_single_replica_changes_its_keepers(site):
    service = site.service(names=["replica1"])
    add(service, "keeper4")
    service.pay(1)


def test_two_of_three_replicas_change_their_keepers_and_the_third_returns_as_a_spare(site):
    service = site.service()
    service.kill("replica3")
    add(service, "keeper4")
    service.pay(1)
    service.start("replica3")
    await_spares(service, ["replica3"])
    assert has_alarm(service, "2 replicas instead of 3")


def test_a_recovery_after_a_change_removes_no_spare_that_is_only_down(site):
    service = site.service(names=[*THREE, "spare1"])
    add(service, "keeper4")
    service.kill("spare1")
    expect_nothing_lost(service, service.recover())
    assert [it["name"] for it in directory_now(service)["spares"]] == ["spare1"]
