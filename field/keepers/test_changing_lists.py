"""Every replica is lost while a list that 0.5.0 has logged has reached only one keeper.
This release takes over.

That moment is short. The others are put back to just before it, which leaves the same disks.
"""

import pytest

from rigs.disasters import expect_nothing_lost, kept_service, lose_everything, machine_images
from rigs.keepers import counts, directory_now, heard, holders, name_keepers
from rigs.keys import change
from rigs.service import KEEPERS, LONG, expect, release, require, within
from rigs.upgrading import service_without_keepers


def expect_recovery_with(service, keepers):
    """The change may take a second recovery, which the rig's bank does not follow by itself."""
    recovery = service.recover()
    expect(recovery.ok, "a recovery", recovery)
    assert within(LONG, lambda: set(directory_now(service)["listed_keepers"]) == set(keepers))
    expect_nothing_lost(service, recovery)


@pytest.mark.parametrize("newcomers", [KEEPERS, ("keeper6",)], ids=["first", "later"])
def test_a_list_that_only_a_newcomer_holds_stops_no_recovery(site, newcomers):
    last = newcomers[-1]
    others = [name for name in KEEPERS if name != last]
    with release("0.5.0"):
        service = service_without_keepers(site) if newcomers == KEEPERS else kept_service(site)
        service.prepare(*newcomers)
        for name in newcomers[:-1]:
            service.start(name)
        name_keepers(service, *newcomers)
        service.pay(1, "the last")
        is_held = within(LONG, lambda: holders(service, "the last", others) == set(others))
        require(is_held, "they lag")
        put_back = machine_images(service, *others)
        service.start(last)
    require(within(LONG, lambda: counts(service, last)), "the newcomer is not listed")
    lose_everything(service)
    service.kill(last)
    put_back()
    service.start(*others, last)
    within(LONG, lambda: service.recover("--dry-run").ok)
    expect_recovery_with(service, {*KEEPERS, *newcomers})


@pytest.mark.parametrize("ahead", [None, "keeper1", "keeper5"], ids=["none", "stayer", "leaver"])
def test_a_recovery_in_the_middle_of_a_removal_loses_nothing_and_finishes_it(site, ahead):
    with release("0.5.0"):
        service, rest = kept_service(site), list(KEEPERS[:4])

    def is_removed():
        return heard(service).get("working") == rest == heard(service).get("listed")

    # Too few of the rest are up to date, so the list stays as it is for now.
    service.kill("keeper3", "keeper4")
    require(within(LONG, lambda: len(heard(service).get("working", ())) == 3), "they work")
    change(service, {"remove_keeper": {"name": "keeper5"}})
    service.pay(1)
    with release("0.5.0"):
        put_back = machine_images(service, *(name for name in KEEPERS if name != ahead))
    require(within(LONG, is_removed), "the list has not changed")
    lose_everything(service)
    service.kill(*KEEPERS)
    put_back()
    service.start(*KEEPERS)
    within(LONG, lambda: service.recover("--dry-run").ok)
    expect_recovery_with(service, rest)
    assert within(LONG, is_removed)
