"""A node that lacks runs asks a keeper: new ids pay at once, and no old one pays twice."""

from rigs.disks import hang_disks, hold_back_runs, mend_disks, use_faulty_disks
from rigs.ids import fill, mixed, places, request, send, standing, until_tidy
from rigs.service import KEEPERS, LONG, THREE, empty, require, within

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
