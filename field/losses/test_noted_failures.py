"""Nothing that a bank was told had failed settles after a loss, however the bank was told."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import pytest

from kedge import OutcomeUnknown, Refused, Unavailable
from rigs.bank_programs import Desk, go_back_to, image_of
from rigs.clocks import stamp
from rigs.holds import add_payee, answer, funds, hold, pay, payment, statuses
from rigs.ids import uuid7
from rigs.interfaces import INTERFACES, Commands, Json, Python
from rigs.iso20022 import new_uetr
from rigs.service import LONG, require, within

LIMIT = 10**6
PAYERS = {
    "rejected": lambda: [payment(new_uetr(), 2 * LIMIT)],
    "a message": lambda: [payment(new_uetr(), 0, to="typo", attachment="eA==")],
    "a group": lambda: [payment(new_uetr(), 1), payment(new_uetr(), 2 * LIMIT)],
    "cancelled": lambda: [payment(new_uetr(), 100)],
    "released": lambda: [hold(new_uetr(), 100)],
    "expired": lambda: [hold(new_uetr(), 100, ms=1)],
}
DECIDERS = {
    "released, and its hold is kept": PAYERS["released"],
    "released, and sent again": PAYERS["released"],
    "expired, and sent again": PAYERS["expired"],
}
FAILURES = {"rejected", "cancelled", "released", "expired", "failed"}


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=LIMIT)


def folders(site, service, name, interface):
    desks = [Desk(service, site.dir / f"{name}-payer")]
    desks.append(Desk(service, site.dir / f"{name}-decider", caller="other"))
    banks = zip(desks, ("bank", "other"), strict=True)
    return desks, [interface(site, service, desk, bank) for desk, bank in banks]


class Bankers:
    """A payer and a decider who use one interface, and learn of each failure in one way."""

    def __init__(self, site, service, interface, way):
        self.name, self.way = f"{interface.__name__}-{way}", way
        self.desks, (self.payer, self.decider) = folders(site, service, self.name, interface)
        self.rows = {kind: make() for kind, make in (PAYERS | DECIDERS).items()}

    def learn(self, kind, payer, decider):
        """What the others do leaves no note in these folders."""
        rows, is_answered = self.rows[kind], self.way == "answer"
        id, told = rows[0]["id"], self.payer if kind in PAYERS else self.decider
        sender = self.payer if is_answered and kind in PAYERS else payer
        said = [sender.cancel(id)] if kind == "cancelled" else sender.pay(rows, len(rows) > 1)
        if kind.startswith("expired"):
            require(within(LONG, lambda: payer.look_up(id) == "expired"), "no expiry")
        if "hold" in rows[0]:
            refuser = self.decider if is_answered and kind in DECIDERS else decider
            said = [refuser.decide(id, False)]
            if kind in PAYERS:
                said = sender.pay(rows)
        if not is_answered:
            said = [getattr(told, self.way)(row["id"]) for row in rows]
        require(set(said) <= FAILURES, (self.name, kind, said))

    def deliver_again(self, kind, payer, decider, is_put_back):
        """What `follow --accept` has put back holds in any folder."""
        rows, said = self.rows[kind], []
        if kind in PAYERS:
            elsewhere = payer.pay(rows, len(rows) > 1) if is_put_back else []
            said = [it for it in elsewhere if it != "refused"] + self.payer.pay(rows, len(rows) > 1)
        elif kind.endswith("is kept"):
            said = [(decider if is_put_back else self.decider).decide(rows[0]["id"], True)]
        else:
            require(payer.pay(rows) == ["held"], "the hold was not lost")
            said = [self.decider.decide(rows[0]["id"], True)]
        return [] if set(said) <= FAILURES else [(self.name, kind, said)]


@pytest.mark.parametrize("is_put_back", [True, False], ids=["by accepting", "by the next call"])
def test_no_failure_that_any_interface_has_shown_is_undone(site, service, is_put_back):
    ways = product(INTERFACES, ("answer", "look_up", "page"))
    table = [Bankers(site, service, *it) for it in ways]
    _, others = folders(site, service, "before", Json)
    kept = [it.rows["released, and its hold is kept"][0] for it in table]
    require(set(others[0].pay(kept)) == {"held"}, "the holds")
    backup = image_of(service, site.dir / "backup")

    def each(step):
        with ThreadPoolExecutor(4) as pool:
            return list(pool.map(step, table))

    each(lambda it: [it.learn(kind, *others) for kind in it.rows])
    go_back_to(service, backup)
    identity = answer(service, "/v1/status")["fingerprint"]

    def accept(bankers):
        for desk in bankers.desks:
            # The operator's key accepts the identity, but can put nothing back.
            runner = Desk(service, desk.dir / "runner", caller="operator")
            runner.identity = desk.identity
            done = (desk if is_put_back else runner).run("follow", "--once", "--accept", identity)
            require(done.ok or (not is_put_back and done.names("could still settle")), done)

    each(accept)
    typo = {"id": "typo", "bank": "other", "currency": "EUR", "credit_limit": 0}
    answer(service, "/v1/accounts", {"accounts": [typo]})
    service.operate("change-accounts", "--credit-limit", 10**12, "bank")
    _, others = folders(site, service, "after", Json)
    wrong = each(lambda it: [it.deliver_again(kind, *others, is_put_back) for kind in it.rows])
    assert [case for bankers in wrong for kind in bankers for case in kind] == []
    assert funds(service) == (0, 0)


@pytest.mark.parametrize("put_back_by", ["accepting", "python"])
def test_the_notes_of_release_0_6_are_put_back_though_one_is_malformed(site, service, put_back_by):
    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    row = "--from", "bank", "--to", "typo", "--amount", 1, "--currency", "EUR"
    require(desk.run("pay", *row).names("were rejected"), "no rejection")
    (notes,) = desk.dir.glob("*.rejected-*")
    late = {"not_after": "1970-01-01T00:00:00.001Z"}
    rows = [payment("message", 0, attachment="eA=="), payment("late"), payment("barred")]
    lines = [
        {"id": "message", "stand_in": payment("message", 0, **late), "seqno": 90},
        {"id": "late", "stand_in": payment("late", **late), "seqno": 91},
        {"id": "barred"},
    ]
    notes.write_text("".join("\n" + json.dumps(["bank", it], separators=",:") for it in lines))
    go_back_to(service, backup)
    if put_back_by == "accepting":
        desk.accept(service)
    else:
        runner = Desk(service, site.dir / "runner", caller="operator")
        runner.identity = desk.identity
        runner.run("follow", "--once", "--accept", answer(service, "/v1/status")["fingerprint"])
        said = Python(site, service, desk, "bank").pay(rows)
        assert said == ["rejected", "rejected", "cancelled"]
    assert statuses(pay(service, rows)) == ["id_conflict", "id_conflict", "cancelled"]


def test_a_failure_that_cannot_be_noted_is_withheld_and_holds_up_no_other_payment(site, service):
    desk = Desk(service, site.dir / "desk")
    python, gateway = (it(site, service, desk, "bank") for it in (Python, Json))
    require(python.pay([payment("first", 2 * LIMIT)]) == ["rejected"], "no rejection")
    (notes := next(desk.dir.glob("*.rejected-*"))).unlink()
    notes.symlink_to(site.dir / "unmounted" / "notes")
    for write in lambda: python.pay([payment("X", 2 * LIMIT)]), lambda: python.cancel("Y"):
        with pytest.raises(OutcomeUnknown):
            write()
    with pytest.raises(Unavailable):
        python.look_up("X")
    rows = [payment(f"row{at}", 2 * LIMIT if at % 2 else 1) for at in range(40)]
    calls = [("/v1/payments", json.dumps({"payments": [it]})) for it in rows]
    calls += [("/v1/payments/Y/cancel", "{}"), ("/v1/payments/X", None)]
    with ThreadPoolExecutor(len(calls)) as pool:
        said = list(pool.map(lambda it: gateway.gateway.fetch(*it)[0], calls))
    assert said == [200, 504] * 20 + [504, 503]


def test_a_cancellation_that_the_service_refuses_is_no_outcome(site, service):
    desk, early = Desk(service, site.dir / "desk"), uuid7(ahead=3600)
    with pytest.raises(Refused, match=r"not cancelled.*id_from_the_future"):
        Python(site, service, desk, "bank").cancel(early)
    gateway = Json(site, service, desk, "bank").gateway
    status, reply = gateway.fetch(f"/v1/payments/{early}/cancel", "{}")
    assert status == 409 and b"was not cancelled" in reply
    assert desk.run("payment", early, "--cancel").names("was not cancelled")


def test_a_kept_payment_that_is_sent_again_without_its_deadline_gives_its_first_result(
    site, service
):
    for interface in Python, Json, Commands:
        name = interface.__name__
        bank = interface(site, service, Desk(service, site.dir / name), "bank")
        single, *group = (payment(f"{name}-{at}") for at in range(3))
        for rows in [single], group:
            is_atomic, settled = len(rows) > 1, ["settled"] * len(rows)
            dated = [it | {"not_after": stamp(3600)} for it in rows]
            require(statuses(pay(service, dated, atomic=is_atomic)) == settled, "no payment")
            assert bank.pay(rows, is_atomic) == settled
        assert bank.pay([single | {"amount": 2}]) == bank.pay(group[:1]) == ["refused"]
    assert funds(service) == (-9, 0)
