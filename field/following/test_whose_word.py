"""With keepers, a bank follows their word or enough true operators', and never the replicas'."""

import json
from contextlib import suppress

import pytest
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from kedge import KedgeError, Payment
from rigs.bank_programs import Desk, checkpoint_of, running
from rigs.disasters import approval_of, kept_service
from rigs.forgeries import made_up, own_operators, true_plan
from rigs.liars import lying
from rigs.link import open_link
from rigs.operators import APPROVALS, approve, rotate_operator, settle
from rigs.service import KEEPERS, LONG, THREE, expect, require, within
from rigs.upgrading import add_first_keepers, restart_in_this_release, service_without_keepers


@pytest.mark.parametrize("client", ["python", "follow"])
@pytest.mark.parametrize(
    ("follows", "operators"), [("lossless", "his"), ("approved", "his"), ("approved", "true")]
)
def test_the_replicas_keys_lead_no_bank_away(site, follows, operators, client):
    service = kept_service(site, **APPROVALS | {"banks_follow": follows})
    files = [service.node(name) / "node.key" for name in THREE]
    replicas = [load_pem_private_key(file.read_bytes(), None) for file in files]
    desk = Desk(service, site.dir / "desk", THREE)
    bank = running(site, desk) if client == "python" else None
    require(bank or desk.run("follow", "--once").ok, "no pins")
    lineage, end = (
        service.ask(f"/v1/{it}", seconds=LONG)[1] for it in ("succession", "checkpoint")
    )
    if operators == "his":
        lineage |= own_operators(lineage["rosters"][-1]["statement"], replicas)
    else:
        lineage |= true_plan(json.loads(approval_of(service)[1].read_text()))
    certificate, reply = made_up(lineage, end, replicas)
    account = service.ask("/v1/accounts/B", seconds=LONG)[1]
    (shown := site.dir / "shown.pem").write_text(certificate)
    service.kill(*THREE)

    def answer(_, path):
        return 200, account if "/accounts/" in (path or "") else reply

    with lying(shown, files[0], answer) as url:
        site.callback(open_link(service.ports["replica1"], int(url.rsplit(":", 1)[1])).close)
        if bank:
            told = None
            with suppress(KedgeError):
                told = bank.account("B")
            expect(not told, "no answer from a made-up identity", told)
        else:
            done = desk.run("follow", "--once", "--checkpoint", f"{end['seqno']}:{end['root']}")
            expect(done.names("succession_invalid"), "a halt", done)


@pytest.mark.parametrize(
    ("listed", "flags"),
    [
        ("at first", ["--without-keepers", "--accept-loss"]),
        ("later", ["--without-keepers", "--accept-loss"]),
        ("at first", ["--disks-intact"]),
    ],
    ids=["without keepers", "without later keepers", "attested"],
)
def test_rotated_operators_lead_banks_and_a_mirror_that_slept(site, listed, flags):
    if listed == "at first":
        service = kept_service(site, (*THREE, "mirror1"), **APPROVALS)
    else:
        service = service_without_keepers(site, names=(*THREE, "mirror1"), **APPROVALS)
    bank = running(site, Desk(service, site.dir / "bank", THREE))
    desk, seen = Desk(service, site.dir / "desk", THREE), checkpoint_of(service)
    require(desk.run("follow", "--once").ok, "no pins")
    service.stop("mirror1")
    if listed == "later":
        add_first_keepers(service, KEEPERS)
        restart_in_this_release(service)
    rotate_operator(service)
    settle(service, *THREE, *KEEPERS)
    if "--without-keepers" in flags:
        service.lose_keepers()
    else:
        service.kill(*KEEPERS)
        service.start(*KEEPERS[:3])
    plan = site.dir / "plan.json"
    require(
        within(LONG, lambda: service.recover("--dry-run", "--plan", plan, *flags).ok), "no plan"
    )
    approve(service, plan, by=("operator2", "../next"))
    require((done := service.recover("--approved", plan)).ok, done)

    assert bank.pay([Payment("A", "B", 1, "EUR")])[0].settled
    done = desk.run("follow", "--once", "--checkpoint", seen)
    assert done.json.get("changed"), done
    service.start("mirror1")
    assert within(LONG, lambda: service.call("mirror1", "/v1/accounts/B")[1].get("balance")) == 2
