"""A machine's note of the operators counts if it is from after the history that is recovered."""

import json
import shutil

import pytest

from rigs.identities import recover
from rigs.keys import operators
from rigs.operators import APPROVALS, approve, change, copy_office, settle
from rigs.outages import replicas
from rigs.service import LONG, THREE, empty, expect, kedge, require


def lose_all(service, names, backup, holder):
    service.kill()
    service.lose_keepers()
    for name in names:
        empty(service.data(name))
    shutil.copytree(backup, service.data(holder), dirs_exist_ok=True)
    service.start(*names)


@pytest.mark.parametrize("backup_on", ["a replica", "a clean machine"])
@pytest.mark.parametrize("certificate", ["the newest", "the earlier"])
def test_the_way_back_keeps_a_revocation_whichever_machine_mints(site, backup_on, certificate):
    service = site.service()
    leaver = service.new_key("leaver")
    service.operate("key", "add", "--operator", service.office / "leaver.pem")
    service.pay(100)
    backup = service.back_up(site.dir / "backup")
    first = shutil.copy(service.identity, site.dir / "first.pem")
    require((left := service.recover()).ok, left)
    service.operate("key", "revoke", service.office / "leaver.pem")
    service.pay(1)
    settle(service)
    remaining, onto = operators(service), THREE
    if backup_on == "a clean machine":
        service.prepare("replica0")
        service.start("replica0")
        onto = ("replica0", *THREE[:2])
    if certificate == "the earlier":
        for name in service.replicas:
            shutil.copy(first, service.node(name) / "service.pem")
    lose_all(service, service.replicas, backup, onto[0])
    flags = "--identity", first, "--supersede", left.json["fingerprint"], "--onto", ",".join(onto)
    plan = site.dir / "plan.json"
    dry_run = service.recover_as_advised("--dry-run", "--plan", plan, *flags)
    require(dry_run.ok, dry_run)
    require((way_back := service.recover_as_advised(*flags)).ok, way_back)
    service.names = list(onto)
    expect(operators(service) == remaining, "the revoked key to stay out", operators(service))
    expect(leaver not in plan.read_text(), "a plan without it", plan.read_text())


@pytest.mark.parametrize("recoveries", [1, 2])
def test_a_note_from_an_abandoned_identity_brings_back_no_operator(site, recoveries):
    *others, sleeper = names = replicas(5)
    service = site.service(names=names)
    service.pay(100)
    older, newer = service.back_up(site.dir / "older"), site.dir / "newer"
    first = shutil.copy(service.identity, site.dir / "first.pem")
    service.pay(2000)
    left = [service.recover() for _ in range(recoveries)]
    require(all(it.ok for it in left), left)
    key = service.new_key("added")
    service.operate("key", "add", "--operator", service.office / "added.pem")
    service.pay(1)
    settle(service)
    lose_all(service, others, older, others[0])
    flags = "--identity", first, "--supersede", left[0].json["fingerprint"]
    require((way_back := service.recover_as_advised(*flags)).ok, way_back)
    expect(key in operators(service), "the operators that the replicas remember", "one fewer")
    # A certificate of an earlier epoch is not taken as it is.
    service.operate("follow", "--once", "--accept", way_back.json["fingerprint"])
    service.operate("key", "revoke", service.office / "added.pem")
    service.pay(1)
    settle(service, *others)
    require(key not in operators(service), "it is not revoked")
    require(kedge("backup", "--data", service.data(others[0]), "--to", newer).ok, "no backup")
    if recoveries == 1:
        shutil.copy(service.identity, service.node(sleeper) / "service.pem")
    lose_all(service, names, newer, sleeper)
    require((recovery := service.recover_as_advised()).ok, recovery)
    expect(key not in operators(service), "the operators of the history that was kept", "one more")


@pytest.mark.parametrize("settings", [{}, APPROVALS], ids=["one operator", "approvals"])
@pytest.mark.parametrize("steps", ["rotate recover", "recover rotate"])
def test_the_way_back_keeps_out_an_operators_key_that_the_replicas_know_revoked(
    site, settings, steps
):
    service = site.service(**(settings or {"operators": 3}))
    office = service.office
    # The second operator runs the commands, and the first one leaves.
    for kind in ("pem", "key"):
        shutil.copy(office / f"operator.{kind}", office / f"leaver.{kind}")
        shutil.copy(office / f"operators/operator2.{kind}", office / f"operator.{kind}")

    def status():
        return service.ask("/v1/directory", caller="leaver", seconds=5)[0]

    service.pay(100)
    backup = service.back_up(site.dir / "backup")
    first = shutil.copy(service.identity, site.dir / "first.pem")
    for step in steps.split():
        if step == "rotate":
            service.new_key("next")
            words = "key", "rotate", office / "leaver.pem", office / "next.pem"
            change(service, *words) if settings else service.operate(*words)
        else:
            require((left := recover(service, settings)).ok, left)
        service.pay(1)
        settle(service)
    require(status() != 200, "it was not revoked")
    service.restore(backup)
    flags = "--identity", first, "--supersede", left.json["fingerprint"]
    require((way_back := recover(service, settings, *flags)).ok, way_back)
    service.pay(1)
    expect(status() != 200, "the revoked key to stay out", 200)


def test_a_note_of_the_branch_that_is_left_undoes_no_revocation_in_the_history_that_is_kept(site):
    spares = ("spare1", "spare2", "spare3")
    service = site.service(names=[*THREE, *spares])
    leaver = service.new_key("leaver")
    service.operate("key", "add", "--operator", service.office / "leaver.pem")
    service.pay(100)
    settle(service)
    service.stop(*spares)
    service.operate("key", "revoke", service.office / "leaver.pem")
    service.pay(10)
    settle(service, *THREE)
    office = copy_office(service, "older")
    service.kill(*THREE)
    service.lose_keepers()
    service.start(*spares)
    require((left := service.recover_as_advised()).ok, left)
    service.pay(500)
    service.new_key("other")
    service.operate("key", "add", "--operator", service.office / "other.pem")
    service.pay(1)
    settle(service, *spares)
    service.kill(*spares)
    service.lose_keepers()
    for name in spares:
        empty(service.data(name))
    shutil.copy(office / "operator.toml", service.office)
    service.start(*THREE, flags=["--hold"])
    service.start(*spares)
    flags = "--identity", office / "service.pem", "--supersede", left.json["fingerprint"]
    require((way_back := service.recover_as_advised(*flags)).ok, way_back)
    expect(leaver not in operators(service), "the revoked key to stay out", "it listed")


def test_a_note_of_one_abandoned_branch_undoes_no_revocation_on_another(site):
    *others, _ = names = replicas(5)
    service = site.service(names=names)
    service.pay(100)
    backup = service.back_up(site.dir / "backup")
    first = shutil.copy(service.identity, site.dir / "first.pem")
    service.pay(2000)
    require((left := service.recover()).ok, left)
    key = service.new_key("added")
    service.operate("key", "add", "--operator", service.office / "added.pem")
    service.pay(1)
    settle(service)
    lose_all(service, others, backup, others[0])
    flags = "--identity", first, "--supersede", left.json["fingerprint"]
    require((way_back := service.recover_as_advised(*flags)).ok, way_back)
    service.operate("key", "revoke", service.office / "added.pem")
    service.pay(1)
    settle(service, *others)
    lose_all(service, names, backup, others[0])
    again = service.recover_as_advised(*flags, "--supersede", way_back.json["fingerprint"])
    require(again.ok, again)
    expect(key not in operators(service), "the revoked key to stay out", "it listed")


def test_the_way_back_keeps_a_revocation_from_a_branch_that_is_shorter_than_its_own(site):
    service = site.service()
    leaver = service.new_key("leaver")
    service.operate("key", "add", "--operator", service.office / "leaver.pem")
    service.pay(100)
    older = service.back_up(site.dir / "older")
    service.pay(2000)
    newer = service.back_up(site.dir / "newer")
    first = shutil.copy(service.identity, site.dir / "first.pem")
    service.restore(older)
    require((left := service.recover_as_advised()).ok, left)
    service.operate("follow", "--once", "--accept", left.json["fingerprint"])
    service.operate("key", "revoke", service.office / "leaver.pem")
    service.pay(1)
    settle(service)
    service.restore(newer)
    flags = "--identity", first, "--supersede", left.json["fingerprint"]
    require((way_back := service.recover_as_advised(*flags)).ok, way_back)
    expect(leaver not in operators(service), "the revoked key to stay out", "it listed")


@pytest.mark.parametrize("operators_needed", [1, 2])
def test_the_way_back_keeps_a_rotation_without_which_too_few_operators_remain(
    site, operators_needed
):
    settings = {"operators": 2, "operators_needed": 2} if operators_needed == 2 else {}
    service, plan = site.service(**settings), site.dir / "plan.json"
    office = service.office

    def approved(run, *words):
        """By both of the keys that are in force."""
        if not settings:
            return run(*words)
        plan.unlink(missing_ok=True)
        require((dry_run := run(*words, "--dry-run", "--plan", plan)).ok, dry_run)
        approve(service, plan, by=("operator1", "operator2"))
        after = json.loads(plan.read_text())["plan"].get("recovery", {}).get("accept_loss_after")
        return run(*words, "--approved", plan, *(["--accept-loss-after", after] if after else []))

    service.pay(100)
    older = service.back_up(site.dir / "older")
    service.pay(2000)
    newer = service.back_up(site.dir / "newer")
    first = shutil.copy(service.identity, site.dir / "first.pem")
    service.restore(older)
    require((left := approved(service.recover_as_advised)).ok, left)
    service.operate("follow", "--once", "--accept", left.json["fingerprint"])
    service.new_key("next")
    words = "key", "rotate", office / "operator.pem", office / "next.pem", "--dir", office
    approved(kedge, *words, "--timeout", LONG)
    for kind in ("pem", "key"):
        shutil.copy(office / f"next.{kind}", office / f"operator.{kind}")
        if settings:
            shutil.copy(office / f"next.{kind}", office / f"operators/operator1.{kind}")
    rotated = operators(service)
    service.pay(1)
    settle(service)
    service.restore(newer)
    flags = "--identity", first, "--supersede", left.json["fingerprint"]
    way_back = approved(service.recover_as_advised, *flags)
    expect(way_back.ok, "the present key to recover", way_back)
    expect(operators(service) == rotated, rotated, operators(service))
