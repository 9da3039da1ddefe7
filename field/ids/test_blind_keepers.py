"""Keepers that cannot look an id up hold no block with it, and other payments go on."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from rigs.break_ins import expect_a_recovery, guarded, recovered
from rigs.disasters import expect_nothing_lost
from rigs.disks import hold_back_runs
from rigs.ids import request, send, standing, uuid7
from rigs.intruder import Intruder
from rigs.service import KEEPERS, LONG, THREE, require, within

EACH = 40


def pay(service, *ids):
    results = send(service, ids)
    service.paid, service.seqno = service.paid + len(ids), results[-1]["seqno"]


def with_old_ids(site):
    """Every node has sealed the payment `old`, and the segment after it."""
    service = guarded(site, snapshot_every=EACH)
    pay(service, "old")
    for segment in range(3):
        pay(service, *(f"{segment}-{number}" for number in range(EACH)))
    is_sealed = within(
        LONG, lambda: min(map(service.snapshot_seqno, service.names)) >= service.seqno
    )
    require(is_sealed, "some node lags")
    return service


def blind(site, service, *names):
    """Gives the file whose removal ends that."""
    hold = hold_back_runs(site, service, *names)
    service.kill(*names)
    service.start(*names)
    service.await_keepers()
    require(not any(standing(service, name).get("ready") for name in names), "one has its runs")
    return hold


def expect_only_plain_ids_to_wait(service):
    status, reply = service.call(service.leader(), "/v1/payments", request(["new"]))
    assert status == 503 and "has been used" in reply["error"]["message"], reply
    pay(service, uuid7())
    service.pay(1)


def test_an_order_that_he_sends_again_stands_once_though_every_keeper_is_blind(site):
    service = with_old_ids(site)
    intruder = Intruder(service)
    blind(site, service, *KEEPERS)
    intruder.add_again(next(it for it in intruder.blocks if b"\3old" in it.records[-1]))
    assert intruder.deliver().holders == []
    expect_a_recovery(service)


def test_a_leader_refuses_the_ids_that_only_it_could_look_up(site):
    service = with_old_ids(site)
    service.kill(*THREE)
    hold = blind(site, service, *KEEPERS)
    service.start(*THREE)
    require(service.opens(), "the service did not open")
    assert send(service, ["old"])[0]["repeated"]
    expect_only_plain_ids_to_wait(service)
    hold.unlink()
    pay(service, "new")
    assert service.balance() == service.paid


def test_one_keeper_looks_ids_up_for_all_while_two_are_down(site):
    service = with_old_ids(site)
    blind(site, service, *THREE, *KEEPERS[1:])
    service.kill(*KEEPERS[3:])
    pay(service, "first", "second")
    assert send(service, ["old"])[0]["repeated"]
    service.start(*KEEPERS[3:])
    service.await_keepers()
    service.kill(KEEPERS[0])
    expect_only_plain_ids_to_wait(service)
    assert service.balance() == service.paid


@pytest.mark.parametrize("returns", [True, False])
def test_a_block_waits_for_the_one_keeper_that_could_judge_it_or_for_a_recovery(
    isolated_site, returns
):
    service, (sighted, *others) = with_old_ids(isolated_site), KEEPERS
    blind(isolated_site, service, *THREE, *others)
    service.pay(1)
    isolated_site.network.cut(service.ports_of(sighted), service.ports_of(*others))
    with ThreadPoolExecutor(1) as pool:
        leader = service.leader()
        paying = pool.submit(service.call, leader, "/v1/payments", request(["late"]))
        is_stuck = within(LONG, lambda: any("cannot look" in it for it in service.alarms()))
        require(is_stuck, "no keeper has met the block")
        service.kill(sighted)
        isolated_site.network.heal()
        if returns:
            service.start(sighted)
            pay(service, "late")
            assert service.balance() == service.paid
        else:
            expect_nothing_lost(service, recovered(service))
            assert paying.result()[0] != 200
