"""The judge passes an honest record, and names the promise that each dishonest one breaks."""

import pytest

from kedge_checker.judge import CHECKS, judge
from kedge_checker.record import (
    Attempt,
    Fault,
    Final,
    Opened,
    Read,
    Record,
    Request,
    Restore,
    Stall,
    Verified,
    Writer,
    digest,
)


def account(name, bank, credit_limit):
    return {"id": name, "bank": bank, "currency": "EUR", "credit_limit": credit_limit}


def request(name, sequence, amount, conflicting=False):
    payment = {"from": "A", "to": "B", "amount": amount, "currency": "EUR"}
    return Request(name, "b1", "gw", sequence, [payment | {"reference": f"{name}/0"}], conflicting)


def applied(sent, outcome):
    fields = {"kind": "payment", "bank": sent.bank, "channel": "gw", "sequence": sent.sequence}
    return fields | sent.payments[0] | outcome


class Honest:
    """A pays 60 of its 100 of credit, is refused once, and then fails to pay another 60."""

    def __init__(self):
        a, b = account("A", "b1", 100), account("B", "b2", 0)
        first, second = request("first", 1, 60), request("second", 2, 60)
        self.refused = request("refused", 2, 1)
        settled = {"seqno": 3, "status": "settled"}
        rejected = {"seqno": 4, "status": "rejected", "reason": "insufficient_funds"}
        self.ledger = [
            {"seqno": 1, "kind": "account"} | a,
            {"seqno": 2, "kind": "account"} | b,
            applied(first, settled),
            applied(second, rejected),
        ]
        balances = {"A": -60, "B": 60}
        state = {"seqno": 4, "epoch": 1, "state_digest": "d", "snapshot": None}
        page = {"seqnos": [3], "digest": digest(self.ledger[2:3]), "next": None}

        self.resend = Attempt("first", "r", 3, 4, 200, {"results": [dict(settled)]})
        self.second = Attempt("second", "r", 7, 8, 200, {"results": [rejected]})
        self.conflict = Attempt("spent", "r", 5, 6, 409, {"error": {"expected": 2}})
        balance = a | {"balance": -60, "as_of": 3}
        self.balance = Read("account", "A", "b1", "r", False, 5, 6, 200, balance)
        self.channel = Read("channel", "gw", "b1", "m", True, 9, 10, 200, {"sequence": 2})
        self.page = Read("page", "1", "b2", "r", False, 9, 10, 200, page)
        self.foreign = Read("account", "A", "b2", "r", False, 9, 10, 404, {})
        self.recovery = Restore("recovery", 11, 12, dict(state))
        self.drill = Restore("drill", 0, 0, dict(state), "forged", ["1.snapshot"], 0, "", balances)
        self.receipt = Verified(3, True, True, {"transaction": dict(self.ledger[2])})
        whole = digest(self.ledger)
        self.final = Final("r", whole, dict(balances))
        self.events = [
            *(Opened(a, 0), Opened(b, 0), first, second, self.refused),
            request("spent", 1, 5, conflicting=True),
            Attempt("first", "r", 1, 2, 200, {"results": [settled]}),
            Attempt("refused", "r", 5, 6, 503, {}),
            Fault("cut off mirror", ["m"], 8.5, 11, cut_off=["m"]),
            Restore("drill", 0, 0, state, balances=balances),
            *(self.resend, self.second, self.conflict, self.balance, self.channel, self.page),
            *(self.foreign, self.recovery, self.drill, self.receipt, self.final),
        ]

    def verdicts(self):
        checks = judge(Record(self.events, self.ledger)).checks
        return {name: check.verdict for name, check in checks.items()}


def sent_before_the_first(record):
    record.events.append(Attempt("second", "r", 0.1, 0.2, 200, record.second.body))


BY_THE_FORGED_SIDECAR = {"file": "x/1.snapshot", "epoch": 0, "chain_from": "sidecar"}
LIES = [
    ("survival", lambda r: r.ledger.pop()),
    ("survival", lambda r: r.ledger[3].update(amount=61)),
    ("accounts", lambda r: r.ledger[1].update(credit_limit=1)),
    ("order", sent_before_the_first),
    ("once", lambda r: r.ledger.append(r.ledger[3] | {"seqno": 5})),
    ("once", lambda r: r.ledger.append(r.ledger[3] | {"seqno": 5, "reference": "ghost/0"})),
    ("resends", lambda r: r.resend.body["results"][0].update(seqno=2)),
    ("refusals", lambda r: r.ledger.append(applied(r.refused, {"seqno": 5, "status": "settled"}))),
    ("conflicts", lambda r: setattr(r.conflict, "status", 500)),
    ("rules", lambda r: r.ledger[3].update(status="settled", reason=None)),
    ("rules", lambda r: r.ledger[1].update(seqno=7)),
    ("agreement", lambda r: r.final.balances.update(B=61)),
    ("agreement", lambda r: setattr(r.final, "digest", "another")),
    ("replica-reads", lambda r: r.balance.body.update(as_of=2, balance=0)),
    ("replica-reads", lambda r: r.balance.body.update(balance=0)),
    ("replica-reads", lambda r: r.balance.body.update(as_of=4)),
    ("replica-reads", lambda r: r.page.body.update(seqnos=[], digest=digest([]))),
    ("replica-reads", lambda r: r.page.body.update(seqnos=[3, 4], digest=digest(r.ledger[2:]))),
    ("replica-reads", lambda r: setattr(r.balance, "caller", "b2")),
    ("mirror-reads", lambda r: r.channel.body.update(sequence=1)),
    ("cut-off-reads", lambda r: r.channel.body.update(sequence=1)),
    ("recoveries", lambda r: r.recovery.report.update(seqno=3)),
    ("chains", lambda r: r.drill.report.update(snapshot=BY_THE_FORGED_SIDECAR)),
    ("tampering", lambda r: r.drill.report.update(state_digest="e")),
    ("tampering", lambda r: setattr(r.drill, "report", {"error": {"code": "ledger_damaged"}})),
    ("receipts", lambda r: setattr(r.receipt, "genuine", False)),
    ("receipts", lambda r: r.receipt.output["transaction"].update(amount=1)),
    ("progress", lambda r: r.events.append(Stall("no leader"))),
]


def test_an_honest_record_passes_every_check():
    assert Honest().verdicts() == dict.fromkeys(CHECKS, "held")


@pytest.mark.parametrize(("check", "lie"), LIES)
def test_a_lie_violates_its_promise(check, lie):
    record = Honest()
    lie(record)
    assert record.verdicts()[check] == "violated"


def test_every_check_is_shown_to_catch_something():
    assert {check for check, _ in LIES} == set(CHECKS)


def test_a_check_that_could_not_run_never_passes():
    honest = Honest()
    honest.events.remove(honest.receipt)
    record = Record(honest.events, honest.ledger)
    assert not judge(record).passed
    assert str(judge(record, excused=["receipts"])).endswith("PASSED IN PART, without receipts")
    assert not judge(Record([], []), excused=CHECKS).passed


def test_a_record_reads_back_as_written(tmp_path):
    writer, events = Writer(tmp_path, "all"), Honest().events
    for event in events:
        writer.add(event)
    assert Record.load(tmp_path).events == events
