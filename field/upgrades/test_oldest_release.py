"""Only this release and 0.4.0 serve together, and 0.4.0 only until format 4 begins."""

from datetime import UTC, datetime, timedelta

import pytest

from rigs.operators import APPROVALS, change
from rigs.service import LONG, THREE, expect, kedge, release, require, within


def upgrade(service, *names):
    for name in names:
        service.stop(name)
        service.start(name)
        require(within(LONG, lambda name=name: service.is_current(name)), f"{name} stays closed")


def storage_format(service):
    service.pay(1)
    return service.status(service.leader()).get("storage_format")


def test_a_replica_of_0_3_0_serves_nothing_until_it_is_upgraded(site):
    """It would answer for a time that is not final, and pass on removals that nobody checks."""
    with release("0.4.0"):
        service = site.service()
    upgrade(service, *THREE[1:])
    service.stop("replica1")
    with release("0.3.0"):
        service.start("replica1")
    service.pay(1)

    moment = (datetime.now(UTC) + timedelta(hours=1)).strftime("%Y-%m-%dT%H:%M:%SZ")

    def answers():
        paths = f"/v1/accounts/B?at={moment}", "/v1/accounts/B"
        return any(service.call("replica1", path)[0] == 200 for path in paths)

    expect(not within(5, answers), "no answer from the old program", "one")
    assert service.is_running("replica1")
    upgrade(service, "replica1")
    assert service.balance() == service.paid


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
def test_an_upgraded_replica_gives_an_older_leader_no_majority(site, version):
    with release(version):
        service = site.service()
        service.pay(3)
    leader = service.leader()
    upgraded, down = set(THREE) - {leader}
    service.stop(upgraded)
    service.start(upgraded)
    expect(not within(5, lambda: service.is_current(upgraded)), "it to stay closed", "it opened")
    service.stop(down)
    expect(not service.try_to_pay(seconds=5), "no payment", "one")

    service.stop()
    service.start()
    require(service.opens(LONG), "the whole service did not reopen under this release")
    assert within(LONG, lambda: storage_format(service) == 4)
    # The payment that got no answer may have been kept.
    assert service.balance() - service.paid in (0, 1)


def test_format_4_waits_for_a_spare_and_then_shuts_the_last_release_out(site):
    with release("0.4.0"):
        service = site.service(names=(*THREE, "spare1", "mirror1"))
    upgrade(service, *THREE)
    assert not within(2, lambda: storage_format(service) == 4)
    assert service.opens(LONG)
    with release("0.4.0"):
        assert not service.recover().ok

    upgrade(service, "spare1")
    assert within(LONG, lambda: storage_format(service) == 4)
    assert service.call("mirror1", "/v1/accounts/B")[0] != 200
    upgrade(service, "mirror1")
    assert service.balance() == service.paid


def test_operators_force_out_a_dead_replica_that_holds_up_format_4(site):
    with release("0.4.0"):
        service = site.service(names=(*THREE, "replica4"), **APPROVALS)
    upgrade(service, "replica1", "replica2", "replica3")
    service.kill("replica4")
    change(service, "replica", "remove", "replica4", "--force", "--timeout", LONG)
    assert within(LONG, lambda: storage_format(service) == 4)


def test_no_unfreeze_is_planned_before_format_4(site):
    """The ledger could not tell whether a freeze came after that plan."""
    with release("0.4.0"):
        service = site.service(names=(*THREE, "spare1"), **APPROVALS)
    upgrade(service, *THREE)
    words = "change-accounts", "A", "--unfreeze", "--plan", site.dir / "plan.json"
    early = kedge(*words, "--dir", service.office, "--timeout", LONG)
    expect(early.names("format 4") and not words[-1].exists(), "no plan", early)
    upgrade(service, "spare1")
    require(within(LONG, lambda: storage_format(service) == 4), "format 4 does not begin")
    service.operate(*words, "--timeout", LONG)
