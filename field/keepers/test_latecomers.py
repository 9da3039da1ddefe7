"""A keeper that was away while something else happened comes to count all the same."""

import shutil

import pytest

from rigs.disasters import destroy, expect_nothing_lost, kept_service, lose_everything
from rigs.ids import fill
from rigs.keepers import counts, directory_now, holders, name_keepers
from rigs.keys import use_key
from rigs.operators import await_evidence, killed_recovery
from rigs.service import (
    KEEPERS,
    LONG,
    THREE,
    expect,
    kedge,
    require,
    sealed_ends,
    within,
)


def expect_to_count(service, name):
    does = within(LONG, lambda: counts(service, name))
    expect(does, f"{name} to count", service.log(name)[-300:])


def test_a_keeper_wakes_after_a_run_that_was_killed_at_its_record(site):
    service = kept_service(site)
    service.kill(*KEEPERS[3:])
    service.pay(10)
    service.pay(1)
    lose_everything(service)
    killed_recovery(service, "record")
    service.start(*KEEPERS[3:])
    for name in KEEPERS[3:]:
        expect_to_count(service, name)
    service.kill(*KEEPERS[:2])
    expect_nothing_lost(service, service.recover())


def test_a_keeper_returns_after_the_others_were_replaced(site):
    service = site.service(names=[*THREE, *KEEPERS[:3]], snapshot_every=200)
    service.kill("keeper1")
    service.prepare(*KEEPERS[3:])
    service.start(*KEEPERS[3:])
    service.operate("keeper", "add", *KEEPERS[3:], "--timeout", LONG)
    service.operate("keeper", "remove", "keeper2", "keeper3", "--timeout", LONG)
    destroy(service, "keeper2", "keeper3")
    service.pay(1000)
    await_evidence(service, *THREE)
    service.stop(*THREE)
    service.start(*THREE, "keeper1")
    service.pay(1)
    expect_to_count(service, "keeper1")


@pytest.mark.parametrize("replicas_merge", [True, False], ids=["merged", "unmerged"])
def test_a_keeper_is_added_after_the_archive_was_lost(site, replicas_merge):
    """Only the leader records the root of a merged run of ids, and it may merge last."""
    archive = site.dir / "store"
    service = kept_service(site, snapshot_every=250, archive=archive, disk_budget="1kB")
    for name in () if replicas_merge else THREE:
        (service.data(name) / "ids").touch()
    fill(service, 10, 250)

    def have_dropped(up_to):
        return all(min(sealed_ends(service.data(name)), default=0) > up_to for name in KEEPERS)

    require(within(LONG, lambda: len(sealed_ends(archive)) >= 10), "not archived")
    if replicas_merge:
        require(within(LONG, lambda: have_dropped(1000)), "nothing was dropped")
    else:
        within(5, lambda: have_dropped(2200))
    lose_everything(service)
    shutil.rmtree(archive)
    require((recovery := service.recover()).ok, recovery)
    service.prepare("keeper6")
    service.start("keeper6")  # Its ids alone fill its budget.
    added = kedge("keeper", "add", "keeper6", "--dir", service.office, "--timeout", LONG)
    expect(added.ok, "a sixth keeper", added)

    def with_ids():
        status = service.status("keeper6")
        return status.get("ids") and status

    status = within(LONG, with_ids)
    expect(status["ids"]["ready"] and "earlier payment" not in str(status), "every id", status)


def test_keepers_that_are_named_but_not_listed_follow_a_recovery(site):
    service, named = site.service(), ("keeper4", "keeper5", "keeper6")
    service.prepare(*named)
    early = named[:2]
    service.start(*early)
    name_keepers(service, *named)
    service.pay(1, "the last")
    require(within(LONG, lambda: holders(service, "the last", early) == set(early)), "they lag")
    service.kill(*THREE)
    service.start(*THREE, flags=["--hold"])
    service.start(named[2])
    require((recovery := service.recover()).ok, recovery)
    assert within(LONG, lambda: set(named) <= set(directory_now(service)["listed_keepers"]))
    for name in named:
        expect_to_count(service, name)
    lose_everything(service)
    expect_nothing_lost(service, service.recover())


def test_keepers_that_have_only_just_started_admit_a_newly_listed_operator(site):
    """Three have yet to load the listing from their disks, and two to fetch it."""
    service = kept_service(site, snapshot_every=100_000)
    service.pay(20_000)
    service.kill(*KEEPERS[3:])
    service.new_key("next")
    service.operate("key", "add", "--operator", service.office / "next.pem")
    use_key(service, service.office / "next")
    lose_everything(service)
    service.kill(*KEEPERS)
    service.start(*KEEPERS)
    expect_nothing_lost(service, service.recover())
