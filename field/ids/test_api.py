"""What a bank sees of ids, on a replica and on a mirror."""

import json
from contextlib import closing
from urllib.parse import quote

from rigs.ids import fill, request, send, uuid7
from rigs.service import LONG, THREE, kedge, within

CANCEL = {"no": "body is needed, but the rig posts only with one"}


def test_an_id_is_repeated_refused_found_and_cancelled(site):
    service = site.service(snapshot_every=20, names=(*THREE, "mirror1"))
    odd, id = "Lohn März/1 ?#%", uuid7()
    first = send(service, [id.upper(), odd, "lookup"])
    assert [result["id"] for result in first] == [id, odd, "lookup"]
    cancelled = service.ask("/v1/payments/unused/cancel", CANCEL)[1]
    assert cancelled["status"] == "cancelled"
    for sealed in (False, True):
        assert send(service, [id, odd, "lookup"]) == [it | {"repeated": True} for it in first]
        future = uuid7(ahead=3600)
        refused = {"time": None, "status": "refused"}
        conflict, early, late = send(service, [id, future, "unused"], amount=2)
        assert conflict == {"id": id, "reason": "id_conflict", **refused}
        assert early == {"id": future, "reason": "id_from_the_future", **refused}
        assert (late["status"], late["seqno"]) == ("cancelled", cancelled["seqno"])
        assert service.ask(f"/v1/payments/{future}/cancel", CANCEL) == (200, early)
        paid = [service.ask(f"/v1/transactions/{it['seqno']}")[1] for it in first]
        assert service.ask(f"/v1/payments/{id}/cancel", CANCEL) == (200, paid[0])
        for name in (*THREE, "mirror1"):

            def call(path, body=None, name=name):
                def final():
                    answer = service.call(name, path, body)
                    return 0 < answer[0] < 500 and answer

                return within(LONG, final)

            for it in [*paid, cancelled]:
                spelt = quote(it["id"], safe="")
                assert call(f"/v1/payments/{spelt}") == (200, it)
                assert call(f"/v1/payments/{spelt}?bank=bank") == (200, it)
                assert call(f"/v1/transactions?id={spelt}")[1]["transactions"] == [it]
            assert call(f"/v1/payments/{future}")[0] == 404
            found = call("/v1/payments/lookup", {"ids": ["unused", "new", odd]})
            assert found == (200, {"payments": [cancelled, None, paid[1]]})
        assert service.balance() == 3 + 60 * sealed
        fill(service, 3, 20)


def test_only_a_payments_two_banks_find_it_and_each_has_its_own_ids(site, service):
    for bank in ("payee", "other"):
        service.operate("bank", "add", bank, service.new_key(bank))
    account = {"id": "C", "bank": "payee", "currency": "EUR"}
    assert service.ask("/v1/accounts", {"accounts": [account]}, "operator")[0] == 200
    body = request(["x"])
    body["payments"][0]["to"] = "C"
    seqno = service.ask("/v1/payments", body)[1]["results"][0]["seqno"]
    service.ask("/v1/payments/y/cancel", CANCEL)

    def seen(id, caller):
        page = service.ask(f"/v1/transactions?id={id}", caller=caller)[1]["transactions"]
        return service.ask(f"/v1/payments/{id}?bank=bank", caller=caller)[0], len(page)

    assert seen("x", "payee") == seen("x", "operator") == seen("y", "operator") == (200, 1)
    assert seen("x", "other") == seen("y", "payee") == (404, 0)
    assert service.ask("/v1/payments/x", caller="operator")[0] == 400
    assert service.ask("/v1/payments/x/cancel", CANCEL, "payee")[1]["status"] == "cancelled"
    with closing(service.connect(service.leader())) as node:
        node.request("GET", f"/v1/transactions/{seqno}/receipt")
        (site.dir / "receipt").write_bytes(node.getresponse().read())
    verified = kedge("verify", site.dir / "receipt", "--identity", service.identity)
    assert verified.ok and '"id": "x"' in json.dumps(verified.json)


def test_a_request_needs_a_channel_or_a_good_id_on_every_payment(service):
    unnamed = request(["a", "b"])
    del unnamed["payments"][1]["id"]
    for body, named in [
        (unnamed, "payments[1].id"),
        (request([""]), "1 to 64 bytes"),
        (request(["ä" * 33]), "1 to 64 bytes"),
        (request([7]), "a string"),
        (request(["a"]) | {"channel": "gw"}, "sequence"),
    ]:
        status, reply = service.ask("/v1/payments", body)
        assert status == 400 and named in reply["error"]["message"]
    assert service.balance() == 0
