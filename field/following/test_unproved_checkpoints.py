"""A checkpoint whose proof cannot be read stops payments until it is proved or a person decides."""

import shutil
from contextlib import contextmanager

import pytest

from kedge import Halted, OutcomeUnknown, Payment, Unavailable
from rigs.bank_programs import (
    APPROVALS,
    PAY,
    Desk,
    checkpoint_of,
    go_back_to,
    image_of,
    pays,
    rolled_back_afterwards,
    running,
)
from rigs.service import LONG, require, sealed_ends, within

BOTH = ("command", "python")
EVERY = 100
BORDER = 64


def seal(service, seqno):
    """Pays until that seqno is far behind every replica's snapshot. Gives its segment's end."""

    def is_far_behind():
        service.pay(EVERY)
        ends = [{it for it in sealed_ends(service.data(n)) if it >= seqno} for n in service.names]
        shared = sorted(set.intersection(*ends))
        is_past = len(shared) > 3 and min(map(service.snapshot_seqno, service.names)) > shared[1]
        return is_past and shared[0]

    end = within(LONG, is_far_behind)
    require(end, "no segments were sealed")
    return end


@contextmanager
def without_segment(service, end):
    service.stop()
    files = list(service.office.glob(f"nodes/*/data/ledger/*-*0{end}-*.segment"))
    require(len(files) == len(service.names), files)
    contents = {file: file.read_bytes() for file in files}
    for file in files:
        file.unlink()
    service.start()
    require(service.opens(LONG), "it did not reopen")
    yield
    service.stop()
    for file, content in contents.items():
        file.write_bytes(content)
    service.start()


def answer(desk, by):
    """To a payment. A call that runs out of patience on a busy machine may have heard no node."""

    def once():
        if by == "command":
            code = desk.run(*PAY, timeout=1).json.get("error", {"code": "settled"})["code"]
            return code not in ("unavailable", "outcome_unknown") and code
        with desk.client(patience=1) as bank:
            try:
                return bank.pay([Payment("A", "B", 1, "EUR")])[0].status
            except Halted as halted:
                return halted.code
            except (Unavailable, OutcomeUnknown):
                return None

    return within(LONG, once)


@pytest.mark.parametrize("by", BOTH)
def test_a_rollback_is_noticed_though_its_proof_was_put_off(site, by):
    service, nodes = site.service(snapshot_every=EVERY), site.dir / "office/nodes"
    sound, accepting, told = (Desk(service, site.dir / name) for name in "abc")
    require(sound.pay(by) == accepting.pay(by) == "settled", "no payment")
    service.stop()
    images = shutil.copytree(nodes, site.dir / "images")
    service.start()
    require(told.pay(by) == "settled", "no payment")
    seqno = service.ask("/v1/accounts/B", seconds=LONG)[1]["as_of"]
    service.stop()
    shutil.rmtree(nodes)
    shutil.copytree(images, nodes)
    service.start()

    with without_segment(service, seal(service, seqno)):
        for desk in (sound, accepting, told):
            assert answer(desk, by) == "history_unread"
            assert desk.run("balance", "B").ok
            with desk.client() as bank:
                assert bank.account("B").balance == service.paid + 2
        accepting.accept(service)
        assert accepting.pay(by) == "settled"
    assert sound.pay(by) == "settled"
    assert [told.pay(each) for each in BOTH] == ["history_diverged"] * 2


def read(desk, by):
    """That gives its folder a newer checkpoint."""
    if by == "command":
        require(desk.run("balance", "B").ok, "no balance")
    else:
        with desk.client() as bank:
            bank.account("B")


@pytest.mark.parametrize("by", BOTH)
def test_an_approved_recovery_drops_no_unproved_checkpoint(site, by):
    service = site.service(snapshot_every=EVERY, **APPROVALS)
    desk = Desk(service, site.dir / "desk")
    with rolled_back_afterwards(service):
        gateway = running(site, desk)
        seqno = gateway.account("B").as_of
    with without_segment(service, seal(service, seqno)):
        read(desk, by)
        if by == "python":
            gateway.account("B")
        seen = checkpoint_of(service)
    go_back_to(service, image_of(service, site.dir / "backup"))
    if by == "python":
        assert pays(gateway) == "loss_accepted"
    else:
        assert desk.run("follow", "--once", "--checkpoint", seen).names("loss_accepted")
    assert desk.run("follow", "--once").json["claims"]["after"] < seqno


@pytest.mark.parametrize("by", BOTH)
def test_a_second_unproved_checkpoint_is_kept_beside_the_first(site, by):
    service = site.service(snapshot_every=EVERY)
    desk = Desk(service, site.dir / "desk")
    first = seal(service, desk.run(*PAY).json["results"][0]["seqno"])
    with without_segment(service, first):
        with rolled_back_afterwards(service):
            service.pay(1, "a payment that the bank only reads of")
            read(desk, by)
            lost = service.seqno
        with without_segment(service, seal(service, lost)):
            read(desk, by)
    assert [desk.pay(each) for each in BOTH] == ["history_diverged"] * 2


def test_a_checkpoint_just_after_a_lost_segment_is_proved(site):
    service = site.service(snapshot_every=EVERY)
    end = seal(service, 2 * EVERY)
    while (end + 1) % BORDER == 0:
        end = seal(service, end + 1)
    with without_segment(service, end):
        assert service.ask(f"/v1/checkpoint?from={end + 1}", seconds=LONG)[0] == 200
