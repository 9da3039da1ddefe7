"""Empty machines restore the state while a recovery through keepers is being approved."""

import re
import shutil

import pytest

from rigs.disasters import destroy, expect_nothing_lost, kept_service, lose_everything
from rigs.operators import APPROVALS, CLEAN, add_clean_machines, approve, await_evidence, settle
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
    destroy(service, *THREE)
    carry_out(service, plan)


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
