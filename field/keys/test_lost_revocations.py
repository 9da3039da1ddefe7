"""A key or a machine that was shut out, or should have been, does not get in unsaid."""

import shutil

import pytest

from rigs.operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    change,
    directory,
    planned,
    rotate_operator,
    settle,
)
from rigs.outages import replicas
from rigs.service import LONG, SAMPLE, empty, expect, require, within


def listed(service, kind):
    answer = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]
    return {node["name"] for node in answer.get(kind, [])}


def expect_named_until_revoked(service, name, key):
    def restart():
        service.stop(name)
        service.start(name)
        require(within(LONG, lambda: service.is_current(name)), f"{name} did not come back")

    def is_named():
        return key in str(within(LONG, lambda: service.status(name))["alarms"])

    service.pay(1)
    restart()
    expect(is_named(), "the key to be named after a restart", service.status(name))
    stolen = service.office / "stolen.pem"
    service.operate("key", "revoke", stolen)
    expect(within(LONG, lambda: not is_named()), "the alarm to end", service.status(name))
    service.operate("key", "add", "--bank", "bank", stolen)
    restart()
    expect(not is_named(), "no alarm for a key that was listed on purpose", service.status(name))


@pytest.mark.parametrize("witness", ["replica5", "spare1"])
def test_a_node_that_returns_names_the_revocations_that_the_directory_lacks(site, witness):
    service = site.service(names=(*replicas(5), "spare1"))
    keys = {name: service.new_key(name) for name in ("stolen", "found", "brief")}

    def add(name):
        service.operate("key", "add", "--bank", "bank", service.office / f"{name}.pem")

    add("stolen")
    add("found")
    service.pay(1)
    backup = service.back_up(site.dir / "backup")
    add("brief")
    for name in keys:
        service.operate("key", "revoke", service.office / f"{name}.pem")
    add("found")
    service.pay(1)
    require(service.opens(LONG), "some node is behind")
    service.kill()
    service.lose_keepers()
    others = [name for name in service.names if name != witness]
    for name in others:
        empty(service.data(name))
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*others)
    recovery = service.recover_as_advised("--onto", ",".join(replicas(5)))
    require(recovery.ok, recovery)
    shutil.copy(service.identity, service.node(witness) / "service.pem")
    service.start(witness)

    def named():
        alarms = str(service.status(witness).get("alarms"))
        return [name for name, key in keys.items() if key in alarms]

    expect(within(LONG, lambda: named() == ["stolen"]), "the stolen key alone", named())
    expect_named_until_revoked(service, witness, keys["stolen"])


@pytest.mark.parametrize("keepers", ["left", "lost"])
def test_spares_that_ransomware_reached_are_removed(site, keepers):
    service = site.service(names=SAMPLE, **APPROVALS)
    service.pay(100)
    settle(service)
    reached = {name for name, place in SAMPLE.items() if place in ("north", "south")}
    service.kill(*reached)
    service.sites |= zip(CLEAN, ("one", "two", "three"), strict=True)
    add_clean_machines(service)
    if keepers == "lost":
        service.lose_keepers()
    dry_run, plan = planned(service, *["--accept-loss"] * (keepers == "lost"))
    expect(dry_run.ok, "a plan", dry_run)
    recovery = service.recover("--approved", plan)
    expect(recovery.ok, "a recovery", recovery)
    left = listed(service, "spares") & reached
    expect(not left, "no spare that was reached", left)


def test_a_replica_that_joined_after_the_backup_keeps_a_revoked_key_out(site):
    service = site.service(operators=3, operators_needed=2)
    service.pay(10)
    backup = service.back_up(site.dir / "backup")
    service.prepare("replica4")
    service.start("replica4")
    change(service, "replica", "add", "replica4")
    revoked = rotate_operator(service)
    service.pay(1)
    settle(service)
    service.kill()
    service.lose_keepers()
    empty(service.data("replica4"))
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start("replica4", *CLEAN)
    for kind in ("pem", "key"):
        unchanged = service.office / f"operators/operator2.{kind}"
        shutil.copy(unchanged, service.office / f"operator.{kind}")
    dry_run, plan = planned(service, "--accept-loss", "--onto", ",".join(["replica4", *CLEAN[:2]]))
    require(dry_run.ok, dry_run)
    recovery = service.recover("--approved", plan)
    expect(recovery.ok, "the run that the dry run planned", recovery)
    expect(revoked not in directory(service)["operator"], "the key to stay revoked", "it back")
