"""`kedge apply` makes the service match `cluster.toml`, with one approval, while banks pay."""

import json
import shutil
import subprocess
from signal import SIGCONT, SIGSTOP

import pytest

from rigs.descriptions import (
    apply,
    approved_plan,
    description,
    edit,
    listed,
    recast,
    strike,
    voters,
)
from rigs.keepers import paying
from rigs.operators import (
    APPROVALS,
    add_clean_machines,
    approve,
    code,
    copy_office,
    directory,
    kept,
    killed_recovery,
    put_office_back,
    request_of,
)
from rigs.service import KEEPERS, LONG, THREE, free_port, kedge, program, within

SMALL = (*THREE, "spare1", *KEEPERS[:3])


def test_one_plan_replaces_lost_machines_although_the_command_is_killed(site):
    service = site.service(names=SMALL, **APPROVALS)
    lost, new = ("replica3", "spare1", "keeper3"), ("replica4", "spare2", "keeper4", "mirror1")
    service.kill(*lost)
    add_clean_machines(service, new)
    strike(service, *lost)
    first = approved_plan(service, by=())
    second = shutil.copy(first, site.dir / "second.json")
    approve(service, first, ["operator2"])
    approve(service, second, ["operator3"])
    assert apply(service).names("2 operators must approve")
    assert apply(service, "--approved", first, "--approved", first).names("1 of today's have")
    both = ("--approved", first, "--approved", second)

    with paying(service) as go_on:
        service.signal(SIGSTOP, "replica4", "keeper4")
        words = ["apply", "--dir", service.office, "--timeout", str(LONG), *both]
        with subprocess.Popen([program(), *words]) as killed:
            has_begun = within(LONG, lambda: "replica4" in listed(service, "replica"))
            was_waiting = killed.poll() is None
            killed.kill()
        assert has_begun and was_waiting
        go_on()
        service.signal(SIGCONT, "replica4", "keeper4")
        repeated = apply(service, *both)
        assert repeated.json == {"applied": [], "silent": []}
        assert voters(service) == {"replica1", "replica2", "replica4"}
        assert directory(service)["listed_keepers"] == ["keeper1", "keeper2", "keeper4"]
        go_on()

    assert (listed(service, "spare"), listed(service, "mirror")) == ({"spare2"}, {"mirror1"})
    assert directory(service)["version"] == 1
    assert kept(service) == service.paid
    assert (service.office / "operator.toml").read_text().count("[[removed]]") == len(lost)


def test_a_recovery_signed_apart_is_followed_by_one_apply(site):
    service = site.service(names=(*THREE, *KEEPERS[:3]), **APPROVALS)
    service.pay(1)
    service.kill(*THREE)
    add_clean_machines(service)
    first = site.dir / "first.json"
    assert service.recover("--dry-run", "--plan", first).ok
    second = shutil.copy(first, site.dir / "second.json")
    approve(service, first, ["operator2"])
    approve(service, second, ["operator3"])
    recovered = service.recover("--approved", first, "--approved", second)
    assert recovered.ok, recovered

    site.add_spares(service, ["spare1"])
    applied = apply(service, "--approved", approved_plan(service))
    assert [list(change) for change in applied.json["applied"]] == [["add_spare"]], applied
    assert kept(service) == 1


def test_every_voter_becomes_a_spare_and_serves_until_the_newcomers_vote(site):
    replicas, spares = THREE, ("spare1", "spare2", "spare3")
    service = site.service(names=(*replicas, *spares, *KEEPERS[:3]), operators=2)

    def key_holders():
        return {name for name in service.names if any(service.node(name).glob("service*.key"))}

    with paying(service) as go_on:
        for _ in range(2):
            for replica, spare in zip(replicas, spares, strict=True):
                recast(service, replica, "replica", "spare")
                recast(service, spare, "spare", "replica")
            replicas, spares = spares, replicas
            service.stop(*replicas)
            request = apply(service, "--dry-run").json["plan"]
            assert service.ask("/v1/directory", request, "operator", LONG)[0] == 200
            go_on(100)
            service.stop(spares[0])
            service.start(spares[0])
            go_on()

            service.start(*replicas)
            applied = apply(service)
            assert applied.ok, applied
            assert voters(service) == key_holders() == set(replicas)
            go_on()
    assert service.opens(LONG) and kept(service) == service.paid


def test_settings_sites_and_addresses_follow_the_file(site):
    service = site.service(names=SMALL, operators=2)
    service.operate("policy", "--recover-after", "2h", "--credit-cap", "bank:USD=5")
    assert apply(service).json["applied"] == []

    service.stop("spare1")
    old, service.ports["spare1"] = service.ports["spare1"], free_port()
    for file in (description(service), service.node("spare1") / "node.toml"):
        file.write_text(file.read_text().replace(f':{old}"', f':{service.ports["spare1"]}"'))
    service.start("spare1")
    edit(service, '"2h"', '"1h"')
    edit(service, '"USD"', '"CHF"')
    edit(service, "snapshot_every = 1000", "")
    edit(service, 'name = "replica1"', 'name = "replica1"\nsite = "north"')
    assert apply(service, "--dry-run").names("it is 2h now")
    applied = apply(service)
    assert applied.ok, applied

    now = directory(service)
    assert (now["recover_after_ms"], now["snapshot_every"]) == (3_600_000, 1000)
    assert now["credit_caps"] == [{"bank": "bank", "currency": "CHF", "amount": 5}]
    assert now["sites"] == {"replica1": "north"}
    assert f':{old}"' not in (service.office / "operator.toml").read_text()
    service.pay(1)
    assert service.opens(LONG)
    assert within(LONG, lambda: kedge("status", "--dir", service.office).names("after 1h"))


def test_stale_files_take_no_key_back_unless_the_plan_says_so(site):
    service = site.service(names=(*THREE, "mirror1"), operators=2)
    office, text = copy_office(service, "last-week"), description(service).read_text()
    service.operate("mirror", "revoke", "mirror1")
    service.operate("key", "revoke", service.office / "banks/bank.pem")
    put_office_back(service, office)
    description(service).write_text(text)

    refused = apply(service)
    assert code(refused) == "not_approved" and refused.names("mirror1 WAS REMOVED")
    plan, bare = approved_plan(service, by=["operator1"]), site.dir / "bare.json"
    assert "mirror1 WAS REMOVED" in kedge("approve", plan, "--show").json["words"]
    bare.write_text(json.dumps(json.loads(plan.read_text()) | {"notes": {}}))
    assert code(apply(service, "--approved", bare)) == "not_approved"
    assert not listed(service, "mirror")

    assert apply(service, "--approved", plan).ok
    assert listed(service, "mirror") == {"mirror1"}
    assert directory(service)["banks"] == {"bank": []}


def test_what_cannot_be_applied_changes_nothing(site):
    service = site.service(**APPROVALS)
    service.prepare("replica4")
    plan, text = approved_plan(service), description(service).read_text()

    def refusal():
        return apply(service, "--approved", plan, seconds=1)

    assert within(LONG, lambda: refusal().names("do not answer: replica4"))
    for old, new, why in [
        ("replica4", "replica5", "replica5 has not been prepared"),
        ('[[replicas]]\nname = "replica1"', '[[mirrors]]\nname = "replica1"', "a new name"),
        ("operators_needed = 2", "operators_needed = 3", "approves something other"),
        ('[[replicas]]\nname = "replica4"', '[[spares]]\nname = "replica4"', "something other"),
        ("operators = 3", 'recover_after = "1"', "such as 1s"),
    ]:
        edit(service, old, new)
        refused = apply(service, "--approved", plan)
        assert not refused.ok and refused.names(why), refused
        description(service).write_text(text)
    assert directory(service)["version"] == 0 and listed(service, "replica") == set(THREE)


@pytest.mark.parametrize(("old", "new"), [("mirror1", "mirror2"), ("spare1", "spare2")])
def test_a_node_whose_url_another_has_taken_is_removed(site, old, new):
    service = site.service(names=("replica1", old), operators=2)
    service.kill(old)
    edit(service, f'"{old}"', f'"{new}"')
    assert kedge("init", "--config", description(service), "--dir", service.office, "--add").ok
    applied = apply(service)
    assert applied.ok, applied
    assert listed(service, service.role(old)) == {new}


def test_only_a_mirror_that_the_folder_never_had_stays_without_a_table(site):
    service = site.service(names=("replica1", "mirror1"), operators=2)
    (own,) = directory(service)["mirrors"]
    foreign = {"name": "foreign", "url": f"https://127.0.0.1:{free_port()}", "key": "ab" * 32}
    service.operate("mirror", "revoke", "mirror1")
    (file := site.dir / "mirrors.json").write_text(json.dumps([own, foreign]))
    service.operate("mirror", "admit", "--file", file)
    assert apply(service).ok
    assert listed(service, "mirror") == {"foreign"}


@pytest.mark.parametrize("approvals", [{}, APPROVALS], ids=["alone", "approved"])
def test_a_late_attempt_does_not_undo_a_file_that_matched(site, approvals):
    service = site.service(names=("replica1",), **approvals or {"operators": 2})
    service.prepare("mirror1")
    late = request_of(service, ["apply"], site.dir / "late.json", approvals)

    def attempt(precondition):
        headers = {"Kedge-Precondition": precondition}
        return service.ask("/v1/directory", late, "operator", LONG, headers)

    precondition = attempt("new")[1]["error"]["precondition"]
    strike(service, "mirror1")
    flags = ("--approved", approved_plan(service)) if approvals else ()
    for _ in range(2):
        applied = apply(service, *flags)
        assert applied.json.get("applied") == [], applied
    assert attempt(precondition)[0] == (400 if approvals else 409)
    assert not listed(service, "mirror") and not directory(service).get("removed_nodes")


@pytest.mark.parametrize("is_rerun", [False, True])
def test_a_recovery_writes_no_table_again_that_the_operator_has_deleted(site, is_rerun):
    service = site.service(names=(*THREE, "spare1"))
    add_clean_machines(service, ["replica4"])
    # replica4 is as one that was prepared from a file of its own.
    strike(service, "replica3", "spare1", "replica4")
    onto = ("--onto", ",".join(name for name in service.names if name not in service.keepers))
    if is_rerun:
        killed_recovery(service, "publish", *onto)
    recovered = service.recover(*onto)
    assert recovered.ok, recovered
    planned = apply(service, "--dry-run").json["plan"]["changes"]
    assert planned == [{"remove_replica": {"name": name}} for name in ("replica3", "spare1")]
