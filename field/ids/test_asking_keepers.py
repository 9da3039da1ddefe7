"""A node that lacks runs asks a keeper: new ids pay at once, and no old one pays twice."""

import time

from rigs.clocks import clocks_off_by
from rigs.disks import hang_disks, hold_back_runs, mend_disks, use_faulty_disks
from rigs.ids import fill, mixed, places, request, send, standing, until_tidy, uuid7
from rigs.service import EXEMPT, KEEPERS, LONG, THREE, empty, release, require, within

EACH = 40


def assert_each_pays_once(service, sent):
    again = send(service, list(sent))
    assert places(again) == sent and all(result["repeated"] for result in again)
    new = send(service, mixed(EACH))
    assert all(it["status"] == "settled" and not it.get("repeated") for it in new)
    sent |= places(new)
    assert service.balance() == len(sent)


def test_a_reopen_on_empty_machines_waits_for_no_run_though_keepers_runs_are_damaged(site):
    service = site.service(snapshot_every=EACH)
    sent = fill(service, 10, EACH)
    until_tidy(service, runs=3)
    service.kill(*THREE)
    for name in THREE:
        empty(service.data(name))
    hold = hold_back_runs(site, service, *THREE)
    service.start(*THREE)
    require((recovered := service.recover_as_advised()).ok, recovered)
    assert_each_pays_once(service, sent)
    old, (seqno, _) = next(iter(sent.items()))
    for name in THREE:
        assert within(LONG, lambda it=name: service.call(it, f"/v1/payments/{old}")[0] == 200)
        assert service.call(name, f"/v1/payments/{old}")[1]["seqno"] == seqno

    for name in service.keepers:
        for path in service.data(name).glob("ids/*-1-*.0"):
            path.write_bytes(path.read_bytes()[:-200] + bytes(200))
    assert_each_pays_once(service, sent)
    require(not any(standing(service, name)["ready"] for name in THREE), "a replica has its runs")
    hold.unlink()
    assert within(LONG, lambda: all(standing(service, name)["ready"] for name in THREE))
    assert_each_pays_once(service, sent)


def test_a_keeper_that_lags_does_not_answer_for_ids_that_it_has_not_seen(site):
    use_faulty_disks(site)
    service = site.service(snapshot_every=EACH, names=(*THREE, *KEEPERS[:5]))
    sent = fill(service, 2, EACH)
    until_tidy(service, runs=2)
    lagging, *others = service.keepers
    hang_disks(service, lagging)
    unseen = fill(service, 3, EACH)
    others += THREE
    require(within(LONG, lambda: min(map(service.snapshot_seqno, others)) >= service.seqno), "lag")
    hold = hold_back_runs(site, service, *others)
    service.kill(*others)
    service.start(*others)
    service.pay(1)
    paid = service.balance()
    status, reply = service.call(service.leader(), "/v1/payments", request(list(unseen)))
    assert status == 503 and "has been used" in reply["error"]["message"], reply

    hold.unlink()
    mend_disks(service, lagging)
    assert places(send(service, list(sent | unseen))) == sent | unseen
    assert service.balance() == paid


def restart_without_runs(site, service):
    require(within(LONG, lambda: service.snapshot_seqno("replica1") >= service.seqno), "lag")
    service.stop("replica1")
    hold = hold_back_runs(site, service, "replica1")
    service.start("replica1")
    return hold


def test_a_keeper_tells_which_uuids_are_too_old(site):
    def is_forgotten():
        service.seqno = send(service, [f"{time.time_ns()}-{n}" for n in range(5)])[0]["seqno"]
        return service.ask(f"/v1/payments/{old}")[0] == 404

    # Its clocks run so fast that an order would expire on its way.
    service, old = site.service(snapshot_every=5, names=("replica1",), **EXEMPT), uuid7()
    send(service, [old])
    service.stop()
    with clocks_off_by("+0 x100000"):
        service.start()
    service.operate("policy", "--forget-ids-after", 1)
    require(within(LONG, is_forgotten), "the id is kept")
    service.operate("policy", "--forget-ids-after", "off")
    restart_without_runs(site, service)
    assert send(service, [old])[0].get("reason") == "id_too_old"
    require(not standing(service, "replica1")["ready"], "it has its runs")


def test_with_keepers_of_the_last_release_ids_wait_for_the_runs(site):
    with release("0.5.0"):
        service = site.service(snapshot_every=EACH, names=("replica1",))
    sent = fill(service, 3, EACH)
    hold = restart_without_runs(site, service)
    service.pay(1)
    status, reply = service.call("replica1", "/v1/payments", request(list(sent)))
    assert status == 503 and "has been used" in reply["error"]["message"], reply
    hold.unlink()
    assert places(send(service, list(sent))) == sent
    assert service.balance() == len(sent) + 1
