"""Whatever an intruder on a replica sends the keepers, a recovery follows and nothing is forged."""

import base64
import json
import struct
from contextlib import closing
from hashlib import sha256

import pytest

from kedge.orders import items
from kedge.orders.signature import salt
from rigs.break_ins import broken_into, expect_a_recovery, guarded, recovered
from rigs.disasters import destroy, machine_images
from rigs.encodings import (
    ACCOUNT,
    EVIDENCE,
    OMITTED,
    ORDER,
    PAYMENT,
    PLAIN_PAYMENT,
    VOUCHING,
    listed,
    medium,
    packed,
    short,
    varint,
)
from rigs.ids import request, send
from rigs.intruder import TIME_PASSED, UNSIGNED, VOUCH_FOR, Intruder, snapshot_every
from rigs.operators import await_evidence
from rigs.service import KEEPERS, expect, known_issue, require

SETTLED = b"\0" + short("bank") + short("bank")


def transfer(amount):
    return short("A") + short("B") + short("EUR") + struct.pack("<Q", amount) + medium(b"")


def members(name=b"his", sets=1, is_listed=True):
    """A membership whose sets of voters all have the same one."""
    member = varint(7) + listed(name) + listed(b"https://127.0.0.1:1") + bytes(32)
    return varint(sets) + b"\1\7" * sets + (b"\1" + member if is_listed else b"\0")


def test_his_harmless_entries_are_held_and_cost_nothing(site):
    service, intruder = broken_into(site)
    intruder.add_members(members(sets=2))
    intruder.add_members(members(bytes(200_000)))
    intruder.add_block([TIME_PASSED])
    intruder.add_cut()
    assert intruder.deliver(pack=packed).holders == list(KEEPERS)
    expect_a_recovery(service)


def test_no_payment_passes_among_the_leaves_of_a_signed_change(site):
    service = guarded(site)
    require(service.opens(), "some node is behind")
    put_back = machine_images(service, *KEEPERS)
    status, reply = service.ask("/v1/controls/stop", {"bank": "bank"})
    require(status == 200, reply)
    intruder = Intruder(service)
    put_back()
    service.start(*KEEPERS)
    service.await_keepers()

    stop = intruder.take_back()
    order, asked, _, _ = stop.bodies()
    forged = PAYMENT, SETTLED + transfer(10**6) + struct.pack("<H", 1) + short("forged")
    hidden = OMITTED, b"".join(map(medium, stop.records))
    intruder.add_block([order, asked, forged, hidden], stop.stamp)
    assert intruder.deliver().holders == []
    expect_a_recovery(service)
    assert service.ask("/v1/payments/forged")[0] == 404


def test_an_account_beyond_the_limits_stops_no_keeper(site):
    service, intruder = broken_into(site)
    intruder.add_block([(ACCOUNT, short("Z") + short("bank") + short("E" * 255) + bytes(8))])
    assert intruder.deliver().holders == []
    assert all(map(service.is_running, KEEPERS))
    service.kill(*KEEPERS)
    service.start(*KEEPERS)
    service.await_keepers()
    expect_a_recovery(service)


@pytest.mark.parametrize(
    "false", [members(is_listed=False), members(sets=130_000)], ids=["no member", "many sets"]
)
def test_no_keeper_stores_a_false_list_of_voters(site, false):
    service, intruder = broken_into(site)
    other = intruder.twin()
    intruder.add_members(false)
    intruder.add_block([TIME_PASSED])
    holders, refusals = intruder.deliver()
    assert holders == [] and all(b"voters" in it for it in refusals) and refusals
    # Each then reads its log again.
    other.add_block([UNSIGNED])
    assert other.deliver().holders == []
    expect_a_recovery(service)


def with_evidence(site):
    """An earlier payment shares his segment. Also gives some evidence, with its signatures."""
    service = guarded(site, snapshot_every=100)
    service.pay(100)
    await_evidence(service, *service.replicas)
    (paid,) = send(service, ["earlier"])
    service.paid, service.seqno = service.paid + 1, paid["seqno"]
    intruder = Intruder(service)
    leaves = [leaf for block in intruder.blocks for leaf in block.bodies()]
    at = [kind for kind, _ in leaves].index(EVIDENCE)
    return service, intruder, leaves[at : at + 2]


def test_repeated_evidence_makes_no_payment_unreadable(site):
    service, intruder, vouched = with_evidence(site)
    earlier = service.seqno

    def adds_a_thousand():
        intruder.add_block(vouched * 1000)
        return intruder.deliver().holders

    require(adds_a_thousand(), "the keepers take no evidence from him at all")
    all(adds_a_thousand() for _ in range(29))
    expect_a_recovery(service)
    assert service.ask(f"/v1/transactions/{earlier}")[0] == 200
    assert send(service, ["earlier"])[0]["repeated"]
    service.stop(KEEPERS[0])
    assert (audit := service.offline("audit", service.data(KEEPERS[0]))).ok, audit


@pytest.mark.parametrize("bulk", ["signatures", "members"])
def test_no_keeper_takes_what_it_could_not_pass_on(site, bulk):
    service, intruder, (evidence, (_, signed)) = with_evidence(site)
    destroy(service, KEEPERS[4])
    if bulk == "signatures":
        padded = varint(signed[0] + 1) + signed[1:] + listed(b"") + listed(bytes(64_000))
        intruder.add_block([evidence, (VOUCHING, padded)] * 1060)
    else:
        for _ in range(270):
            intruder.add_members(members(bytes(250_000)))
        intruder.add_block([TIME_PASSED])
    holders, refusals = intruder.deliver(KEEPERS[:2], packed)
    assert holders == [] and all(b"too long" in it for it in refusals) and refusals
    no_runs = VOUCH_FOR + b"\1\0"
    assert b"has not worked that out" in intruder.call(no_runs, KEEPERS[0])
    expect_a_recovery(service)


@pytest.mark.parametrize("has_ids", [False, True])
def test_the_resend_of_a_request_that_he_has_cut_short_is_told_so(site, has_ids):
    service, path = guarded(site), "/v1/payments"
    body = {"channel": "one", "sequence": 1, **request(["left out", "booked"], 1000)}
    body["payments"][1]["amount"] = 20
    for payment in () if has_ids else body["payments"]:
        del payment["id"]
    with closing(service.connect(service.leader())) as node:
        headers = node.order(path, json.dumps(body))
    order, seed = (base64.urlsafe_b64decode(it + "==") for it in headers.values())
    (first, _, turn), _ = items.of_request("bank", path, body)

    intruder = Intruder(service)
    stamp, origin = intruder.stamp(), short("one") + struct.pack("<Q", 1)
    booked = PLAIN_PAYMENT, SETTLED + origin + transfer(20)
    if has_ids:
        booked = PAYMENT, SETTLED + transfer(20) + struct.pack("<H", 7) + short("booked") + origin
    omitted = struct.pack("<HHB", 0, 1, 1) + sha256(b"\0" + salt(seed, 0) + first).digest()
    leaves = [
        (ORDER, struct.pack("<H", 1) + intruder.masked(stamp, 0, seed) + order),
        (booked[0], booked[1] + intruder.masked(stamp, 1, turn[-32:])),
        (OMITTED, omitted),
    ]
    intruder.add_block(leaves, stamp)
    require(intruder.deliver().holders, "the keepers refuse his block")
    require((recovery := recovered(service)).ok, recovery)

    status, reply = service.ask(path, body, seconds=30)
    assert (status, reply.get("error", {}).get("code")) == (409, "partly_applied"), reply
    assert f"from seqno {intruder.tree.size - 1} " in reply["error"]["message"]
    assert service.ask(path, body | {"sequence": 2, "payments": body["payments"][:1]})[0] == 200
    assert service.balance() == service.paid + 1020


@known_issue("an intruder can lower snapshot_every to 200,000")
def test_he_changes_no_setting(site):
    service, intruder = broken_into(site, snapshot_every=10**6)
    intruder.add_block([snapshot_every(200_000)])
    intruder.deliver()
    require((recovery := recovered(service)).ok, recovery)
    every = service.ask("/v1/directory", caller="operator")[1]["snapshot_every"]
    expect(every == 10**6, "the operators' setting", every)
