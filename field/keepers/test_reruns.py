"""A recovery through keepers can be killed anywhere, run again, or run twice at once."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from rigs.bank_programs import Desk
from rigs.disasters import approval_of, expect_nothing_lost, kept_service, lose_everything
from rigs.operators import APPROVALS, CLEAN, code, killed_recovery, planned, settle
from rigs.service import KEEPERS, THREE, expect

OTHERS = ("spare4", "spare5", "spare6")


def disaster(site, **settings):
    service = kept_service(site, **settings)
    service.pay(1200)
    desk = Desk(service, site.dir / "desk", THREE)
    lose_everything(service)
    return service, desk


@pytest.mark.parametrize("step", ["fence", "choose", "mint", "record", "publish"])
def test_the_same_plan_finishes_a_killed_run(site, step):
    service, desk = disaster(site, **APPROVALS)
    plan = approval_of(service)
    killed_recovery(service, step, *plan)
    expect_nothing_lost(service, service.recover(*plan))
    assert desk.pay("command") == "settled"
    assert code(service.recover(*plan)) == "not_approved"


def test_an_attested_run_is_finished_although_its_seats_have_restarted(site):
    service, _ = disaster(site, **APPROVALS)
    service.kill(*KEEPERS)
    service.start(*KEEPERS[:3])
    flags = "--approved", planned(service, "--disks-intact")[1]
    killed_recovery(service, "publish", *flags)
    published = service.identity.read_text()
    service.kill(*CLEAN)
    service.start(*CLEAN)
    recovery = service.recover(*flags)
    expect(recovery.ok and service.identity.read_text() == published, "it to open", recovery)
    service.pay(1)


@pytest.mark.parametrize("step", ["record", "publish"])
def test_a_successor_outlives_its_key_and_a_restart_of_its_keepers(site, step):
    service, desk = disaster(site)
    service.kill("keeper5")
    killed_recovery(service, step)
    lose_everything(service, OTHERS)
    service.kill(*KEEPERS)
    service.start(*KEEPERS[1:])
    expect_nothing_lost(service, service.recover())
    assert desk.pay("python") == "settled"


def test_two_runs_at_once_open_one_service(site):
    service, desk = disaster(site)
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(lambda _: service.recover(), range(2)))
    assert {code(run) for run in runs} <= {None, "recovery_superseded"}, [*map(str, runs)]
    # Each may have outbid the other.
    expect_nothing_lost(service, next((run for run in runs if run.ok), None) or service.recover())
    assert desk.pay("command") == "settled"
    settle(service, *KEEPERS)
