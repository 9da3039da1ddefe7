"""Replicas that were rolled back or cloned acknowledge nothing, and answer no read."""

from signal import SIGCONT, SIGSTOP

import pytest

from rigs.images import copies
from rigs.keepers import ALL, clone_of, copy_machines, counts, holders, payment, says
from rigs.service import KEEPERS, LONG, THREE, require, within

LACKS = "hold payments that the replicas' log lacks"


def check_closed(service, *names):
    for name in names:
        assert service.call(name, "/v1/accounts/B")[0] in (0, 503)
        assert service.call(name, "/v1/payments", payment("rival"))[0] != 200


@pytest.mark.parametrize("part", ["data", ""], ids=["disks", "machines"])
def test_rolled_back_replicas_stay_closed_until_a_recovery_brings_all_back(site, part):
    service = site.service(names=ALL)
    service.pay(3)
    roll_back = copy_machines(service, site.dir / "images", *THREE)
    service.pay(4)
    roll_back(part)
    service.start(*THREE)
    assert all(says(service, name, LACKS) for name in THREE)
    check_closed(service, *THREE)
    assert not holders(service, "rival")

    recovered = service.recover()
    assert recovered.ok, recovered
    assert service.balance() == 7


def test_a_rolled_back_keeper_makes_no_majority_with_two_that_lack_a_payment(site):
    service = site.service(names=ALL)
    roll_back = copy_machines(service, site.dir / "images", *THREE, "keeper1")
    service.kill("keeper4", "keeper5")
    service.pay(1, "acknowledged")
    service.kill("keeper2", "keeper3")
    roll_back()
    service.start(*THREE, "keeper1", "keeper4", "keeper5")
    assert all(says(service, name, "needs a majority of the keepers") for name in THREE)
    check_closed(service, *THREE)

    service.start("keeper2")
    assert within(LONG, lambda: counts(service, "keeper1"))
    assert "keeper1" in holders(service, "acknowledged")
    assert all(says(service, name, LACKS) for name in THREE)
    check_closed(service, *THREE)


@pytest.fixture
def twins(site):
    """A service of one replica that is open, and its clone, which has not started."""
    service = site.service(names=("replica1", *KEEPERS))
    service.stop("replica1")
    clone = clone_of(site, service, "replica1")
    service.start("replica1")
    require(service.opens(LONG), "the service did not reopen")
    return service, clone


def test_a_leader_answers_nothing_once_its_clone_has_acknowledged_a_payment(twins):
    service, clone = twins
    clone.start()
    clone.pay(1)
    check_closed(service, "replica1")
    assert says(service, "replica1", LACKS)
    assert not holders(service, "rival")
    assert clone.balance() == 1


def test_a_keeper_sets_a_branch_aside_once_a_majority_holds_another(twins):
    service, clone = twins

    def reach_one_keeper():
        service.signal(SIGCONT, *KEEPERS[1:])
        require(service.balance() == 0, "the service does not answer")
        service.signal(SIGSTOP, *KEEPERS[1:])
        require(service.call("replica1", "/v1/payments", payment("branch"))[0] != 200, "paid")
        return holders(service, "branch")

    require(within(LONG, reach_one_keeper) == {"keeper1"}, "the branch is not on one keeper")
    service.kill()
    service.start(*KEEPERS[1:])
    clone.start()
    clone.pay(1, "acknowledged")

    service.start("keeper1")
    assert within(LONG, lambda: counts(service, "keeper1"))
    assert holders(service, "acknowledged") == set(KEEPERS)
    assert not holders(service, "branch")
    assert copies(service.data("keeper1") / "set-aside", "branch")
    assert any("branch" in alarm for alarm in service.status("keeper1")["alarms"])
