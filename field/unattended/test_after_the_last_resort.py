"""The old keepers were only off, and return. What the last resort ended stays ended."""

import copy
import shutil

import pytest

from rigs.operators import (
    CLEAN,
    add_clean_machines,
    await_archive,
    code,
    copy_office,
    put_office_back,
    settle,
)
from rigs.service import KEEPERS, LONG, THREE, empty, expect, require, within

OLD, NEW = KEEPERS[:3], ("keeper6", "keeper7", "keeper8")


def left_behind(site, away, do_they_return=True, **settings):
    """The service after its last resort, the old replicas, and a copy of the office from before."""
    service = site.service(names=[*THREE, *OLD], archive=site.dir / "archive", **settings)
    service.pay(10)
    settle(service)
    await_archive(service)
    service.kill(*away)
    add_clean_machines(service, (*CLEAN, *NEW))
    office = copy_office(service, "before")
    recovery = service.recover_as_advised("--without-keepers", "--onto", ",".join(CLEAN))
    require(recovery.ok, recovery)
    old, service.names = copy.copy(service), [*CLEAN, *NEW]
    old.names, old.identity = THREE, office / "service.pem"
    service.pay(1)
    await_archive(service)
    if do_they_return:
        service.start(*away)
    return service, old, office


@pytest.mark.parametrize("away", [OLD, (*OLD, *THREE)], ids=["fenced", "lost"])
def test_the_old_replicas_do_not_recover_by_themselves(site, away):
    service, old, _ = left_behind(site, away, recover_after="1s")

    def has_decided():
        said = "".join(map(service.log, THREE))
        return "so it is not recovered unattended" in said or " unattended; seconds" in said

    require(within(LONG, has_decided), "the keepers call for no recovery")
    both = old.try_to_pay(seconds=2), service.try_to_pay()
    expect(both == (False, True), "only the new service to pay", both)


@pytest.mark.parametrize("is_in_sight", [True, False])
def test_an_old_office_does_not_recover_it_through_the_old_keepers(site, is_in_sight):
    service, _, office = left_behind(site, OLD)
    if not is_in_sight:
        service.kill(*CLEAN)
    put_office_back(service, office)

    def counts(name):
        return service.status(name).get("keeper", {}).get("counts")

    require(within(LONG, lambda: all(map(counts, OLD))), "the old keepers do not wake")
    refused = service.recover("--onto", ",".join(THREE))
    expect(code(refused) == "stale_identity", "a refusal", refused)


def test_an_old_office_does_not_reopen_replicas_that_the_notice_has_stopped(site):
    service, old, office = left_behind(site, (*OLD, *THREE))

    def has_heard():
        return "an operator's notice in the archive" in "".join(map(service.log, THREE))

    require(within(LONG, has_heard), "the notice stops nobody")
    put_office_back(service, office)

    def counts(name):
        return service.status(name).get("keeper", {}).get("counts")

    require(within(LONG, lambda: all(map(counts, OLD))), "the old keepers do not wake")
    refused = service.recover("--onto", ",".join(THREE))
    expect(code(refused) == "stale_identity", "a refusal", refused)
    expect(not old.try_to_pay(seconds=1), "the old service to stay stopped", refused)


def test_the_notice_stops_an_unattended_successor_of_the_lost_replicas(site):
    lost, archive = (*OLD, *THREE), site.dir / "archive"
    service, old, _ = left_behind(site, lost, do_they_return=False, recover_after="1s")
    service.stop(*service.names)
    archive.rename(site.dir / "away")
    old.identity = service.node(OLD[0]) / "service.pem"
    before = old.identity.read_text()
    service.start(*lost)
    require(old.try_to_pay(), "they do not reopen")
    service.kill(*THREE)
    for name in THREE[1:]:
        empty(service.data(name))
    service.start(*THREE)
    require(within(LONG, lambda: old.identity.read_text() != before), "no unattended recovery")
    require(old.try_to_pay(), "its successor takes no payment")

    shutil.rmtree(archive, ignore_errors=True)
    (site.dir / "away").rename(archive)
    stops = within(LONG, lambda: not old.try_to_pay(seconds=3))
    expect(stops, "the old service to stop", "it pays")
