"""The ledger's time leaps no further than most keepers' clocks allow."""

import time
from datetime import datetime

from rigs.clocks import at_noon, clocks_off_by
from rigs.disasters import lose_everything
from rigs.intruder import TIME_PASSED, Intruder
from rigs.service import KEEPERS, THREE, require

LONGEST_LEAP = 600


def restart(service, offset, *names):
    service.stop(*names)
    with clocks_off_by(offset):
        service.start(*names)


def lead(service):
    """Pays, and says by how many seconds that is dated ahead."""
    service.pay(1)
    paid = service.ask(f"/v1/transactions/{service.seqno}")[1]
    return datetime.fromisoformat(paid["time"]).timestamp() - time.time()


def test_one_fast_keeper_and_two_that_are_down_let_no_fast_leader_leap(site):
    service = site.service(names=("replica1", *KEEPERS), **at_noon())
    restart(service, "+365d", "keeper1")
    service.await_keepers()
    service.kill("keeper4", "keeper5")
    restart(service, "+365d", "replica1")
    assert lead(service) <= LONGEST_LEAP


def test_restarts_of_the_keepers_give_a_fast_leader_no_new_room(site):
    service = site.service(names=("replica1",), **at_noon())
    restart(service, "+1d", "replica1")
    for together in [[name] for name in service.keepers] + [service.keepers]:
        assert lead(service) <= LONGEST_LEAP
        restart(service, "+0", *together)
        service.await_keepers()
    assert lead(service) <= LONGEST_LEAP


def test_one_fast_keeper_takes_no_leap_from_an_intruder(site):
    service = site.service(names=(*THREE, *KEEPERS), **at_noon())
    restart(service, "+7h", "keeper1")
    service.await_keepers()
    service.pay(1)
    intruder = Intruder(service)
    intruder.add_block([TIME_PASSED], intruder.stamp(int(1000 * time.time())))
    require("keeper1" in intruder.deliver().holders, "it takes not even a timely block")
    intruder.add_block([TIME_PASSED], intruder.stamp(int(1000 * (time.time() + 6 * 3600))))
    assert intruder.deliver().holders == []
    lose_everything(service)
    require((recovered := service.recover()).ok, recovered)
    assert lead(service) <= LONGEST_LEAP
