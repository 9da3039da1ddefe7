"""Empty machines restore the state while a recovery through keepers is being approved."""

import re
import shutil

import pytest

from rigs.disasters import destroy, expect_nothing_lost, kept_service, lose_everything
from rigs.operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    approve,
    await_evidence,
    kept,
    planned,
    settle,
)
from rigs.service import KEEPERS, LONG, THREE, expect, require, within

OTHERS = ("spare4", "spare5", "spare6")


@pytest.fixture
def service(site):
    service = kept_service(site, **APPROVALS)
    service.pay(2500)
    await_evidence(service, *THREE, *KEEPERS)
    service.pay(1)
    settle(service)
    return service


def ready_plan(service, onto=CLEAN, flags=()):
    """A plan whose machines are all ready. A dry run passes over one that is slow to answer."""
    plan = service.office.parent / "plan.json"

    def are_ready():
        plan.unlink(missing_ok=True)
        dry_run = service.recover("--dry-run", "--plan", plan, "--onto", ",".join(onto), *flags)
        return set(dry_run.json.get("ready", ())) == set(onto)

    require(within(LONG, are_ready), "the machines did not get ready")
    return plan


def carry_out(service, plan, *flags):
    approve(service, plan)
    expect_nothing_lost(service, service.recover("--approved", plan, *flags))


def restores(service, name):
    return re.findall(r"restored seqno (\d+)", service.log(name))


def files(service):
    folders = (service.data(name) / part for name in CLEAN for part in ("ledger", "snapshots"))
    return [path for folder in folders for path in folder.rglob("*") if path.is_file()]


def test_the_approved_run_uses_what_two_dry_runs_restored_once(service):
    lose_everything(service)
    ready_plan(service)
    plan = ready_plan(service)
    staged = {name: restores(service, name)[-1] for name in CLEAN}
    assert files(service) == []

    carry_out(service, plan)
    assert [restores(service, name).count(staged[name]) for name in CLEAN] == [1] * len(CLEAN)


@pytest.mark.parametrize("onto", [CLEAN, THREE], ids=["empty machines", "the replicas"])
def test_a_named_snapshot_is_restored_once(service, onto):
    copy = shutil.copytree(service.data(KEEPERS[0]), service.office.parent / "copy")
    flags = "--snapshot", min(copy.glob("snapshots/*.snapshot"))
    if onto == CLEAN:
        lose_everything(service)
    before = {name: len(restores(service, name)) for name in onto}
    if onto == CLEAN:
        plan = ready_plan(service, flags=flags)
    else:
        plan = service.office.parent / "plan.json"
        require((dry_run := service.recover("--dry-run", "--plan", plan, *flags)).ok, dry_run)

    carry_out(service, plan, *flags)
    made = {name: restores(service, name)[before[name] :] for name in onto}
    expect(all(it.count(it[0]) == 1 for it in made.values()), "one restore on each", made)


@pytest.mark.parametrize("count", [3, 2500], ids=["in the open segment", "beyond it"])
def test_payments_after_the_dry_run_are_kept(service, count):
    add_clean_machines(service)
    plan = ready_plan(service)
    service.pay(count)
    end = service.seqno
    destroy(service, *THREE)
    carry_out(service, plan)
    for name in CLEAN:
        loaded = re.findall(r"restored seqno (\d+): .*snapshot judged", service.log(name))
        expect(sum(int(it) < end for it in loaded) == 1, "no snapshot but the dry run's", loaded)


@pytest.mark.parametrize("disaster", ["first", "second"])
def test_nothing_is_copied_before_the_opening_and_a_power_cut_then_loses_nothing(service, disaster):
    if disaster == "second":
        lose_everything(service, OTHERS)
        carry_out(service, ready_plan(service, OTHERS))
        settle(service, *KEEPERS)
    end = service.seqno
    lose_everything(service)
    carry_out(service, ready_plan(service))
    service.kill(*CLEAN, *KEEPERS)
    snapshots = [path for path in files(service) if path.suffix == ".snapshot"]
    expect(all(int(it.stem) >= end for it in snapshots), "no snapshot of the keepers'", snapshots)

    # The disks as they were when the service opened: the parent's last segment, and the new log.
    for name in CLEAN:
        shutil.rmtree(service.data(name) / "snapshots", ignore_errors=True)
        for segment in sorted((service.data(name) / "ledger").glob("*.segment"))[:-1]:
            segment.unlink()
    service.start(*CLEAN, *KEEPERS)
    service.pay(1)
    expect(kept(service) == service.paid, f"{service.paid} payments", kept(service))


@pytest.mark.parametrize("trouble", [None, "a damaged keeper"])
def test_machines_that_share_the_fetch_of_a_large_state_all_get_it(service, trouble):
    terms = {"bank": "bank", "currency": "EUR", "credit_limit": 0}
    for batch in range(12):
        accounts = [{"id": f"{batch:02}-{row:060}", **terms} for row in range(8000)]
        require(service.ask("/v1/accounts", {"accounts": accounts}, "operator")[0] == 200, batch)
    service.pay(1)
    await_evidence(service, *KEEPERS)
    settle(service)
    lose_everything(service)
    if trouble == "a damaged keeper":
        for piece in (service.data(KEEPERS[0]) / "snapshots/pieces").iterdir():
            piece.write_bytes(piece.read_bytes()[::-1])
    plan = ready_plan(service)
    carry_out(service, plan)
    read = [re.findall(r"indexed at .*, ([\d.]+) (\w+)\)", service.log(name))[0] for name in CLEAN]
    # The state is 7 MB, nearly all of it zeros.
    is_packed = all(unit == "kB" or float(size) < 3 for size, unit in read)
    expect(trouble or is_packed, "pieces that travel packed", read)


def test_a_ready_machine_restarts_and_a_keeper_is_lost(service):
    lose_everything(service)
    plan = ready_plan(service)
    service.kill(CLEAN[0], KEEPERS[0])
    service.start(CLEAN[0])
    carry_out(service, plan)


def test_ready_machines_take_over_from_a_service_that_was_recovered_elsewhere_meanwhile(service):
    lose_everything(service, (*CLEAN, *OTHERS))
    ready_plan(service)
    carry_out(service, ready_plan(service, OTHERS))
    service.pay(3)
    destroy(service, *OTHERS)
    carry_out(service, ready_plan(service))


@pytest.mark.parametrize("onto", [CLEAN, THREE], ids=["empty machines", "the replicas"])
def test_a_named_snapshot_gives_way_if_it_is_damaged_and_is_refused_if_it_is_missing(service, onto):
    named = service.office.parent / "named.snapshot"
    if onto == CLEAN:
        lose_everything(service)
    refused = service.recover("--dry-run", "--snapshot", named)
    expect(not refused.ok and refused.names(named), "a refusal that names it", refused)

    named.write_bytes(min(service.data(KEEPERS[0]).glob("snapshots/*.snapshot")).read_bytes()[:99])
    dry_run, plan = planned(service, "--snapshot", named)
    said = dry_run.names(f"{named} is passed over") and dry_run.names("replay the whole ledger")
    expect(dry_run.ok and said, "a dry run that announces a full replay", dry_run.text)
    recovery = service.recover("--approved", plan, "--snapshot", named)
    way = recovery.json.get("path"), [it["file"] for it in recovery.json.get("rejected", [])]
    expect(way == ("full_replay", [str(named)]), "a full replay in its place", recovery.text)
    expect_nothing_lost(service, recovery)
