"""A key or a machine that was shut out, or should have been, does not get in unsaid."""

import shutil

import pytest
from operators import APPROVALS, CLEAN, add_clean_machines, await_archive, planned, settle
from outages import WATCH, lose_disks
from rig import LONG, SAMPLE, THREE, empty, expect, known_issue, within


def listed(service, kind):
    answer = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]
    return {node["name"] for node in answer.get(kind, [])}


FORGETS = known_issue("a restart of the mirror ends its alarm, although the key is still listed")


@pytest.mark.parametrize(
    "mirror", ["answers", "returns later", pytest.param("restarts", marks=FORGETS)]
)
def test_a_stolen_key_stays_out_after_a_loss_if_a_mirror_knows(site, mirror):
    archive, away = site.dir / "store", site.dir / "away"
    archive.mkdir()
    service = site.service(names=(*THREE, "mirror1"), archive=archive)
    service.kill("mirror1")
    stolen = service.office / "stolen.pem"
    key = service.new_key("stolen")
    service.operate("key", "add", "--bank", "bank", stolen)
    service.pay(500)
    settle(service, *THREE)
    await_archive(service)
    archive.rename(away)
    service.pay(2000)
    within(LONG, lambda: all((service.status(n).get("snapshot_seqno") or 0) > 1500 for n in THREE))
    empty(service.data("mirror1"))  # It starts from a snapshot that the archive does not reach.
    service.start("mirror1")
    settle(service)
    service.operate("key", "revoke", stolen)
    service.pay(1)
    settle(service)

    service.kill(*THREE)
    if mirror != "answers":
        service.stop("mirror1")
    shutil.rmtree(archive, ignore_errors=True)
    away.rename(archive)
    lose_disks(service, *THREE)
    recovery = service.recover_as_advised()
    expect(recovery.ok, "a recovery", recovery)
    if mirror != "answers":
        shutil.copy(service.identity, service.node("mirror1") / "service.pem")
        service.start("mirror1")

    def is_refused_or_named():
        is_named = f"revoked the key {key}" in str(service.alarms())
        return is_named or service.ask("/v1/accounts/A", caller="stolen")[0] in (401, 403)

    expect(within(LONG, is_refused_or_named), "the key to be refused, or named", "neither")
    if mirror == "restarts":
        service.stop("mirror1")
        service.start("mirror1")
        expect(within(WATCH, is_refused_or_named), "the key to be named still", "no alarm")


def test_spares_that_ransomware_reached_are_removed(site):
    service = site.service(names=SAMPLE, sites_needed=3, **APPROVALS)
    service.pay(100)
    settle(service)
    reached = {name for name, place in SAMPLE.items() if place in ("north", "south")}
    service.kill(*reached)
    service.sites |= zip(CLEAN, ("one", "two", "three"), strict=True)
    add_clean_machines(service)
    dry_run, plan = planned(service, "--accept-loss")
    expect(dry_run.ok, "a plan", dry_run)
    recovery = service.recover("--approved", plan)
    expect(recovery.ok, "a recovery", recovery)
    left = listed(service, "spares") & reached
    expect(not left, "no spare that was reached", left)
