"""What a service does with an order, however it was made and whichever node is given it."""

import base64
import secrets
import shutil
import time
from contextlib import closing
from functools import partial

import cbor2

from kedge.orders import items
from kedge.orders.signature import key_in, root_of
from kedge.verifier.formats import Anchor
from rigs.imports import import_from
from rigs.service import EXEMPT, LONG, THREE, UNSIGNED, empty, kedge, require, within

PAYMENTS, MINUTE, AUTHORSHIP = "/v1/payments", 60_000, -70003


def paying(*ids, amount=1):
    terms = {"from": "A", "to": "B", "amount": amount, "currency": "EUR"}
    return {"payments": [{"id": id, **terms} for id in ids]}


def scope_of(certificate):
    return Anchor.from_pem(certificate.read_bytes()).scope


def order(service, body, signer="banks/bank", scope=None, early=0, path=PAYMENTS):
    """The headers of an order that is dated `early` minutes ahead."""
    (listed, is_atomic), seed = items.of_request("bank", path, body), secrets.token_bytes(32)
    now = time.time_ns() // 1_000_000 + early * MINUTE
    terms = [is_atomic, len(listed), root_of(listed, seed), now, now + 30 * MINUTE, None]
    key = key_in((service.office / f"{signer}.key").read_bytes())
    signed = key.signed([*(scope or scope_of(service.identity)), *terms])
    text = [base64.urlsafe_b64encode(it).rstrip(b"=").decode() for it in (signed, seed)]
    return dict(zip(("Kedge-Order", "Kedge-Seed"), text, strict=True))


def refusal(service, body, headers, caller="banks/bank"):
    status, reply = service.ask(PAYMENTS, body, caller, headers=headers)
    return status, reply.get("error", {}).get("code")


def receipt(service, name, seqno, headers):
    with closing(service.connect(name)) as node:
        node.request("GET", f"/v1/transactions/{seqno}/receipt", headers=headers)
        reply = node.getresponse()
        return reply.read() if reply.status == 200 else None


def test_only_a_sound_order_pays_and_every_read_then_names_its_key(site):
    # Its first payment has no author.
    service = site.service(names=[*THREE, "mirror1"], snapshot_every=20, **EXEMPT)
    unsigned = service.ask(PAYMENTS, paying("unsigned"), headers=UNSIGNED)[1]["results"][0]["seqno"]
    service.operate("policy", "--require-signatures", "bank")
    (key,) = service.ask("/v1/directory", caller="operator")[1]["banks"]["bank"]
    ledger, body = scope_of(service.identity)[0], paying("refused")
    sound, leader = order(service, body), service.leader()
    # A follower passes the order on.
    service.names.sort(key=lambda name: name == leader)
    for headers, code in [
        (UNSIGNED, "signature_required"),
        ({"Kedge-Order": sound["Kedge-Order"]}, "order_invalid"),
        (sound | {"Kedge-Order": "not base64!"}, "order_invalid"),
        (order(service, paying("refused", amount=2)), "order_invalid"),
        (order(service, body, signer="operator"), "order_invalid"),
        (order(service, body, scope=(ledger, None, True)), "order_elsewhere"),
        (order(service, body, early=25), "order_untimely"),
        (order(service, body, early=-45), "order_untimely"),
    ]:
        assert refusal(service, body, headers) == (403, code)
    assert service.balance() == 1

    # The first is sealed by the time of the reads, and the last is not.
    for body in paying(*map(str, range(30))), paying("unsigned", "last"):
        status, reply = service.ask(PAYMENTS, body, headers=order(service, body))
        assert status == 200, reply
    page = service.ask("/v1/transactions")[1]["transactions"]
    assert [it.get("signed_by") for it in page] == [None] + [key] * 31
    for it in page[0], page[15], page[-1]:
        assert service.ask(f"/v1/transactions/{it['seqno']}")[1] == it
        assert service.ask(f"/v1/payments/{it['id']}")[1] == it
        for name in service.names[0], "mirror1":
            for asks in False, True:
                headers = {"Kedge-Authorship": "true"} if asks else {}
                found = within(LONG, partial(receipt, service, name, it["seqno"], headers))
                has_author = AUTHORSHIP in cbor2.loads(found).value[1]
                assert has_author == (asks and it["seqno"] != unsigned)

    listed = service.ask("/v1/transactions", caller="operator")[1]["transactions"]
    orders = [it for it in listed if it["kind"] == "order"]
    assert [(it["items"], it["leaves"]) for it in orders if it["key"] == key] == [(30, 30), (2, 1)]
    service.stop()
    assert service.offline("audit", service.data(leader)).json["orders"] == len(orders)


def test_an_order_for_the_original_pays_in_no_import_even_under_the_same_operator(site):
    old, backup = site.service(), site.dir / "backup"
    old.pay(1)
    require(kedge("backup", "--data", old.data(old.leader()), "--to", backup).ok, "backup")
    old.kill()
    new = site.machines(site.dir / "new", THREE)
    new.init(banks=["bank"])
    for file in *new.office.glob("operator.key"), *new.office.rglob("operator.pem"):
        shutil.copy(old.office / file.name, file)
    for name in new.names:
        empty(new.data(name))
    new.start(*THREE, flags=["--hold", "--from", backup])
    new.start(*new.keepers)
    require((imported := import_from(new, old.identity)).ok, imported)
    body, original = paying("one"), scope_of(old.identity)
    assert refusal(new, body, order(new, body, scope=original)) == (403, "order_elsewhere")
    assert refusal(new, body, order(new, body)) == (200, None)


def test_an_order_for_a_drill_pays_only_there(site):
    service = site.service(names=[*THREE, "spare1"])
    service.pay(1)
    require(service.opens(), "the spare is behind")
    require((drill := service.recover("--drill")).ok, drill)
    scopes = [scope_of(it) for it in (service.identity, service.office / "drill.pem")]
    body = paying("one")
    for_real, for_drill = (order(service, body, scope=scope) for scope in scopes)
    assert refusal(service, body, for_drill) == (403, "order_elsewhere")
    service.identity, service.names = service.office / "drill.pem", ["spare1"]
    assert refusal(service, body, for_real) == (403, "order_elsewhere")
    assert refusal(service, body, for_drill) == (200, None)
