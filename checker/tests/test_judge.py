"""The judge passes an honest record, and names the promise that each dishonest one breaks."""

import io

import pytest

from kedge_checker import digests
from kedge_checker.judge import CHECKS, judge
from kedge_checker.ledger import Ledger, as_lines
from kedge_checker.record import (
    UPGRADE,
    Alarms,
    Attempt,
    Fault,
    Final,
    Followed,
    IdAnswer,
    IdCall,
    LossAcknowledged,
    Opened,
    Read,
    Record,
    Refusal,
    Request,
    Reread,
    Restore,
    Stall,
    TotalLoss,
    Trial,
    Verified,
    Writer,
    acknowledgement,
)


def account(name, bank, credit_limit):
    return {"id": name, "bank": bank, "currency": "EUR", "credit_limit": credit_limit}


NOON = "2027-01-15T12:00:00.000Z"
DEADLINE = "2027-01-15T12:00:00.001Z"
AMOUNTS = {"first": 60, "second": 60, "refused": 1, "spent": 5}


def payment(name):
    return {
        "from": "A",
        "to": "B",
        "amount": AMOUNTS[name],
        "currency": "EUR",
        "reference": f"{name}/0",
    }


def request(name, sequence, conflicting=False):
    return Request(name, "b1", "gw", sequence, 1, digests.of_terms([payment(name)]), conflicting)


def applied(sent, outcome):
    fields = {"kind": "payment", "bank": sent.bank, "channel": "gw", "sequence": sent.sequence}
    return fields | payment(sent.id) | outcome


def record_of(events, transactions):
    return Record(events, Ledger(io.BytesIO(as_lines(transactions))))


class Honest:
    """A pays 60 of its 100 of credit, is refused once, and then fails to pay another 60."""

    def __init__(self):
        a, b = account("A", "b1", 100), account("B", "b2", 0)
        first, second = request("first", 1), request("second", 2)
        self.refused = request("refused", 2)
        settled = {"seqno": 3, "time": NOON, "status": "settled"}
        rejected = {"seqno": 4, "time": NOON, "status": "rejected", "reason": "insufficient_funds"}
        self.ledger = [
            {"seqno": 1, "kind": "account"} | a,
            {"seqno": 2, "kind": "account"} | b,
            applied(first, settled),
            applied(second, rejected),
        ]
        balances = {"A": -60, "B": 60}
        state = {"seqno": 4, "epoch": 1, "state_digest": "d", "snapshot": None}
        page = {"seqnos": [3], "digest": digests.of_page(self.ledger[2:3]), "next": None}

        self.resend = Attempt("first", "r", 3, 4, 200, acknowledgement([settled]))
        self.second = Attempt("second", "r", 7, 8, 200, acknowledgement([rejected]))
        self.conflict = Attempt("spent", "r", 5, 6, 409, {"error": {"expected": 2}})
        balance = a | {"balance": -60, "as_of": 3}
        self.balance = Read("account", "A", "b1", "r", False, 5, 6, 200, balance)
        self.channel = Read("channel", "gw", "b1", "m", True, 9, 10, 200, {"sequence": 2})
        self.page = Read("page", "1", "b2", "r", False, 9, 10, 200, page)
        self.foreign = Read("account", "A", "b2", "r", False, 9, 10, 404, {})
        self.recovery = Restore("recovery", 11, 12, dict(state))
        signers = {"1.snapshot": "retired", "2.snapshot": "anchor"}
        self.drill = Restore(
            "drill", 0, 0, dict(state), "chain forged", signers, "anchor", 0, "", balances
        )
        self.refusal = Refusal("too_few_ledgers", {"error": {"code": "too_few_ledgers"}})
        self.receipt = Verified(3, True, True, {"transaction": dict(self.ledger[2])})
        self.final = Final("r", [], {"A": -61, "B": 61})
        whole = digests.of_lines(as_lines(self.ledger))
        self.reread = Reread("waves", "r", 1, 4, 3, whole, {"transaction": dict(self.ledger[2])})
        self.admission = Trial("outcasts", "a revoked key", "403", "403")
        loss = {"completeness": {"loss_accepted": {"after": 6}}}
        requests = [[16.0, 5, 1, True], [9.0, 6, 1, True], [7.0, 7, 1, False]]
        told = {"code": "history_lost", "after": 6}
        self.loss = TotalLoss(6, loss, dict(loss), told, requests)
        self.followed = Followed("b1", "a loss", "loss_accepted", ["loss_accepted"], {})
        self.full = Fault("fill disks", ["r"], 1, 2)
        self.alarms = Alarms("r", "fill disks", 3, ["cannot write a snapshot: No space left"])
        self.events = [
            *(self.full, self.alarms),
            *(self.followed, self.reread, self.admission, self.loss),
            *(Opened(a, 0), Opened(b, 0), first, second, self.refused),
            request("spent", 1, conflicting=True),
            Attempt("first", "r", 1, 2, 200, acknowledgement([settled])),
            Attempt("refused", "r", 5, 6, 503, {}),
            Fault("cut off mirror", ["m"], 8.5, 11, cut_off=["m"]),
            Restore("drill", 0, 0, state, balances=balances),
            *(self.resend, self.second, self.conflict, self.balance, self.channel, self.page),
            *(self.foreign, self.recovery, self.refusal, self.drill, self.receipt, self.final),
        ]
        self.use_ids()
        self.make_deals()

    def use_ids(self):
        """Later, one id is missed, used, repeated and read. Another's cancel beats its payment."""
        x, y = (payment("second") | {"id": name} for name in "xy")
        place = {"seqno": 5, "time": NOON, "id": "x", "status": "rejected"}
        place["reason"] = "insufficient_funds"
        cancelled = {"seqno": 6, "time": NOON, "id": "y", "status": "cancelled"}
        self.ledger += [
            {"kind": "payment", "bank": "b1", "channel": "", "sequence": 0} | x | place,
            {"kind": "cancellation", "bank": "b1"} | cancelled,
        ]

        def told(verb, sent, start, body, status=200):
            call = verb, "b1", sent["id"], sent, start
            self.events += [IdCall(*call), IdAnswer(*call, start + 1, status, dict(body))]
            return self.events[-1]

        self.missed = told("read", x, 20, {}, 404)
        told("pay", x, 22, place)
        self.repeat = told("pay", x, 24, place | {"repeated": True})
        self.by_id = told("read", x, 24, self.ledger[4])
        conflict = {"id": "x", "status": "refused", "reason": "id_conflict"}
        self.altered = told("pay", x | {"amount": 1}, 24, conflict)
        told("cancel", y, 26, cancelled)
        self.beaten = told("pay", y, 26, cancelled | {"repeated": True})

    def make_deals(self):
        """Two holds of a group are confirmed, and one is returned. A third hold expires."""
        start = 30

        def leaf(verb, sent, status, bank="b1", group=(), **more):
            kind = "payment" if status in ("settled", "rejected") else "hold"
            place = {"seqno": len(self.ledger) + 1, "time": NOON, "kind": kind, "status": status}
            self.ledger.append(place | {"bank": bank, "channel": "", "sequence": 0} | sent | more)
            call = verb, bank, sent["id"], sent, start
            answer = IdAnswer(*call, start + 1, 200, dict(self.ledger[-1]))
            self.events += [IdCall(*call, list(group)), answer]
            return answer

        small = payment("refused")
        p, q, r = (small | {"id": name, "hold": {"ms": 1}} for name in "pqr")
        self.held = leaf("pay", p, "held", group="pq", expires=DEADLINE)
        leaf("pay", q, "held", group="pq", expires=DEADLINE)
        start = 32
        self.confirmed = leaf("confirm", p, "settled", held_at=7)
        leaf("confirm", q, "settled", held_at=8)
        back = small | {"from": "B", "to": "A", "returns": {"bank": "b1", "id": "p"}}
        leaf("pay", back | {"id": "back"}, "settled", "b2")
        leaf("pay", back | {"id": "again"}, "rejected", "b2", reason="already_returned")
        leaf("pay", r | {"amount": 39}, "held", expires=DEADLINE)
        leaf("pay", small | {"id": "s"}, "rejected", reason="insufficient_funds")
        leaf("read as payee", r | {"amount": 39}, "expired", held_at=13, time=DEADLINE)

    def verdicts(self):
        checks = judge(record_of(self.events, self.ledger)).checks
        return {name: check.verdict for name, check in checks.items()}


def sent_before_the_first(record):
    record.events.append(Attempt("second", "r", 0.1, 0.2, 200, record.second.body))


def use(restore, name, chain_from):
    """The report claims the anchor's own epoch, whoever signed the snapshot."""
    restore.report["snapshot"] = {"file": f"x/{name}", "epoch": 1, "chain_from": chain_from}


def recover_by_a_forged_sidecar(record):
    record.recovery.forged, record.recovery.anchor = record.drill.forged, record.drill.anchor
    use(record.recovery, "1.snapshot", "sidecar")


def page_beyond_a_loss(record, status, epoch=1, acknowledged=(11, 12), bank="b2"):
    """The bank reads from seqno 3 at time 9, after a loss of what followed seqno 1."""
    record.events.append(LossAcknowledged(bank, 1, 1, 0, *acknowledged))
    record.page.target = "3"
    if status != 200:
        record.page.status = status
        record.page.body = {"error": {"code": "history_lost", "epoch": epoch, "after": 1}}


LIES = [
    ("survival", lambda r: r.ledger.pop(3)),
    ("survival", lambda r: r.ledger[3].update(amount=61)),
    ("survival", lambda r: r.ledger[3].update(channel="another")),
    ("survival", lambda r: r.ledger[3].update(reason="overflow")),
    ("survival", lambda r: r.ledger[3].update(seqno=5)),
    ("accounts", lambda r: r.ledger[1].update(credit_limit=1)),
    ("order", sent_before_the_first),
    ("once", lambda r: r.ledger.append(r.ledger[3] | {"seqno": 5})),
    ("once", lambda r: r.ledger.append(r.ledger[3] | {"seqno": 5, "reference": "ghost/0"})),
    ("resends", lambda r: r.resend.body.update(acknowledgement([r.ledger[3]]))),
    ("ids", lambda r: r.ledger.append(r.ledger[4] | {"seqno": 7})),
    ("ids", lambda r: r.ledger.append(r.ledger[4] | {"seqno": 7, "id": "y"})),
    ("ids", lambda r: r.ledger[4].update(amount=61)),
    ("id-answers", lambda r: r.ledger.pop(5)),
    ("id-answers", lambda r: r.repeat.body.update(seqno=7)),
    ("id-answers", lambda r: r.repeat.body.pop("repeated")),
    ("id-answers", lambda r: r.by_id.body.update(status="settled")),
    ("id-answers", lambda r: setattr(r.missed, "start", 24)),
    ("id-answers", lambda r: setattr(r.altered, "body", r.repeat.body)),
    ("id-answers", lambda r: r.beaten.body.update(status="settled")),
    ("id-answers", lambda r: setattr(r.held, "start", 34)),
    ("id-answers", lambda r: r.confirmed.body.update(status="expired")),
    ("id-answers", lambda r: setattr(r.confirmed, "body", r.held.body)),
    ("id-answers", lambda r: r.confirmed.body.update(status="refused", reason="unknown_hold")),
    ("id-answers", lambda r: r.confirmed.body.update(status="refused", reason="group_failed")),
    ("holds", lambda r: r.ledger.pop()),
    ("holds", lambda r: r.ledger.append(r.ledger[8] | {"seqno": 16})),
    ("holds", lambda r: r.ledger[8].update(kind="hold", status="released")),
    ("holds", lambda r: r.ledger[12].update(expires=NOON)),
    ("groups", lambda r: r.ledger.pop(7)),
    ("groups", lambda r: r.ledger[7].update(status="rejected")),
    ("groups", lambda r: r.ledger[9].update(status="expired")),
    ("returns", lambda r: r.ledger[11].update(status="settled")),
    ("rules", lambda r: r.ledger[13].update(status="settled", reason=None)),
    ("holds", lambda r: r.ledger[14].update(time=NOON)),
    ("holds", lambda r: r.ledger[8].update(time=DEADLINE)),
    ("holds", lambda r: r.events.append(LossAcknowledged("b2", 1, 13, 0, 40, 41))),
    ("rules", lambda r: r.ledger[8].update(amount=2)),
    ("replica-reads", lambda r: r.balance.body.update(held=1)),
    ("refusals", lambda r: r.ledger.append(applied(r.refused, {"seqno": 5, "status": "settled"}))),
    ("conflicts", lambda r: setattr(r.conflict, "status", 500)),
    ("rules", lambda r: r.ledger[3].update(status="settled", reason=None)),
    ("rules", lambda r: r.ledger[1].update(seqno=7)),
    ("agreement", lambda r: r.final.balances.update(B=62)),
    ("agreement", lambda r: r.final.differs_at.append(1)),
    ("replica-reads", lambda r: r.balance.body.update(as_of=2, balance=0)),
    ("replica-reads", lambda r: r.balance.body.update(balance=0)),
    ("replica-reads", lambda r: r.balance.body.update(as_of=4)),
    ("replica-reads", lambda r: r.page.body.update(seqnos=[], digest=digests.of_page([]))),
    (
        "replica-reads",
        lambda r: r.page.body.update(seqnos=[3, 4], digest=digests.of_page(r.ledger[2:])),
    ),
    ("replica-reads", lambda r: setattr(r.balance, "caller", "b2")),
    ("replica-reads", lambda r: page_beyond_a_loss(r, 200)),
    ("replica-reads", lambda r: page_beyond_a_loss(r, 409, epoch=2)),
    ("replica-reads", lambda r: page_beyond_a_loss(r, 409, bank="b1")),
    ("replica-reads", lambda r: page_beyond_a_loss(r, 409, acknowledged=(7, 8))),
    ("mirror-reads", lambda r: r.channel.body.update(sequence=1)),
    ("cut-off-reads", lambda r: r.channel.body.update(sequence=1)),
    ("recoveries", lambda r: r.recovery.report.update(seqno=3)),
    ("safeguards", lambda r: setattr(r.refusal, "output", r.recovery.report)),
    ("chains", lambda r: use(r.drill, "1.snapshot", "sidecar")),
    ("chains", lambda r: use(r.drill, "1.snapshot", "ledger")),
    ("chains", recover_by_a_forged_sidecar),
    ("tampering", lambda r: r.drill.report.update(state_digest="e")),
    ("tampering", lambda r: setattr(r.drill, "report", {"error": {"code": "ledger_damaged"}})),
    ("receipts", lambda r: setattr(r.receipt, "genuine", False)),
    ("receipts", lambda r: r.receipt.output["transaction"].update(amount=1)),
    ("survival", lambda r: r.ledger[3].update(time="2027-01-15T12:00:00.001Z")),
    ("times", lambda r: r.ledger[3].update(time="2027-01-15T11:59:59.999Z")),
    ("times", lambda r: r.ledger[3].update(time=None)),
    ("history", lambda r: setattr(r.reread, "error", "503")),
    ("history", lambda r: setattr(r.reread, "digest", 0)),
    ("history", lambda r: setattr(r.reread, "verified", {"error": {"code": "receipt_invalid"}})),
    ("history", lambda r: (r.ledger.clear(), setattr(r.reread, "error", "503"))),
    ("outcasts", lambda r: setattr(r.admission, "found", "200")),
    ("following", lambda r: setattr(r.followed, "code", None)),
    ("following", lambda r: setattr(r.followed, "allowed", [None])),
    ("archive", lambda r: r.loss.requests.append([15.1, 8, 1, False])),
    ("archive", lambda r: r.loss.requests.append([1.0, 6, 1, False])),
    ("archive", lambda r: r.loss.recorded.update(completeness={"quorum": {}})),
    ("archive", lambda r: r.loss.told.clear()),
    ("following", lambda r: r.events.append(Trial("following", "a loss", "answered", "halted"))),
    ("archive", lambda r: r.events.append(Trial("archive", "a mirror's payment", "0", "1"))),
    ("alarms", lambda r: r.alarms.alarms.append("committed transactions are lost")),
    ("alarms", lambda r: setattr(r.full, "nodes", ["m"])),
    ("alarms", lambda r: setattr(r.full, "start", 4)),
    ("alarms", lambda r: r.events.append(Trial("alarms", "a deleted segment", "False", "True"))),
    ("progress", lambda r: r.events.append(Stall("no leader"))),
]


def test_an_honest_record_passes_every_check():
    assert Honest().verdicts() == dict.fromkeys(CHECKS, "held")


@pytest.mark.parametrize(("check", "lie"), LIES)
def test_a_lie_violates_its_promise(check, lie):
    record = Honest()
    lie(record)
    assert record.verdicts()[check] == "violated"


def test_a_snapshot_that_the_anchor_signed_needs_no_chain():
    record = Honest()
    use(record.drill, "2.snapshot", "sidecar")
    assert record.verdicts()["chains"] == "held"


@pytest.mark.parametrize(("status", "acknowledged"), [(409, (11, 12)), (200, (7, 8))])
def test_a_page_beyond_a_loss_is_refused_until_the_bank_acknowledges_it(status, acknowledged):
    record = Honest()
    page_beyond_a_loss(record, status, acknowledged=acknowledged)
    assert record.verdicts()["replica-reads"] == "held"


@pytest.mark.parametrize(
    ("after", "start", "verdict"),
    [(13, 32, "held"), (15, 32, "violated"), (13, 5, "violated"), (13, 34, "violated")],
)
def test_a_confirmation_is_unreconciled_only_between_a_loss_and_the_ending(after, start, verdict):
    record, refused = Honest(), {"status": "refused", "reason": "unreconciled"}
    record.events.append(LossAcknowledged("b2", 1, after, 0, 32, 41))
    record.events.append(IdAnswer("confirm", "b1", "r", {}, start, start + 1, 200, refused))
    assert record.verdicts()["id-answers"] == verdict


@pytest.mark.parametrize(
    ("verb", "status", "message"),
    [
        ("pay", 400, "unknown field `id`, expected one of `from`, `to`"),
        ("confirm", 404, "there is no /v1/decisions; /v1/openapi.json lists the paths"),
    ],
)
def test_only_the_first_release_may_know_no_ids(verb, status, message):
    def verdict(status, message, upgraded):
        record, body = Honest(), {"error": {"message": message}}
        record.events.append(IdAnswer(verb, "b1", "x", {}, 14, 15, status, body))
        record.events += [Fault(UPGRADE, [], at, 19) for at in upgraded]
        return record.verdicts()["id-answers"]

    assert verdict(status, message, [16]) == "held"
    assert verdict(status, message, [14.5]) == "violated"
    assert verdict(status, message, []) == "violated"
    assert verdict(status, "another reason", [16]) == "violated"
    assert verdict(500, message, [16]) == "violated"


@pytest.mark.parametrize(
    ("caller", "seqno", "time", "fault", "verdict"),
    [
        ("b1", 1, None, UPGRADE, "held"),
        ("b1", 1, None, "another", "violated"),
        ("b1", 1, NOON, UPGRADE, "violated"),
        ("b2", 1, None, UPGRADE, "violated"),
        ("operator", 1, None, UPGRADE, "violated"),
        ("b1", 3, None, UPGRADE, "violated"),
    ],
)
def test_only_a_banks_change_in_format_1_is_denied_a_receipt(caller, seqno, time, fault, verdict):
    record = Honest()
    record.ledger[seqno - 1]["time"] = time
    record.events.append(Fault(fault, [], 7, 8))
    record.events.append(Read("receipt", str(seqno), caller, "r", False, 9, 10, 403, {}))
    assert record.verdicts()["replica-reads"] == verdict


def test_a_request_is_judged_whole_across_batches(monkeypatch):
    monkeypatch.setattr("kedge_checker.ledger.BATCH", 1)
    payments = [payment("first"), payment("first") | {"amount": 1}]
    sent = Request("first", "b1", "gw", 1, 2, digests.of_terms(payments))
    results = [{"seqno": seqno, "status": "settled"} for seqno in (1, 2)]
    events = [sent, Attempt("first", "r", 1, 2, 200, acknowledgement(results))]
    ledger = [applied(sent, a | b) for a, b in zip(payments, results, strict=True)]
    assert judge(record_of(events, ledger)).checks["survival"].verdict == "held"
    assert judge(record_of(events, ledger[:1])).checks["survival"].violations == 2


def test_every_check_is_shown_to_catch_something():
    assert {check for check, _ in LIES} == set(CHECKS) - {"faults"}


def test_a_run_that_skipped_a_fault_does_not_pass():
    honest = Honest()
    honest.events.append(Fault("power losses", [], 0, 0, skipped="no loop device"))
    record = record_of(honest.events, honest.ledger)
    assert not judge(record).passed
    assert str(judge(record, excused=["faults"])).endswith("PASSED IN PART, without faults")


def test_a_check_that_could_not_run_never_passes():
    honest = Honest()
    honest.events.remove(honest.receipt)
    record = record_of(honest.events, honest.ledger)
    assert not judge(record).passed
    assert str(judge(record, excused=["receipts"])).endswith("PASSED IN PART, without receipts")
    assert not judge(record_of([], []), excused=CHECKS).passed


def test_a_record_reads_back_as_written(tmp_path):
    writer, events = Writer(tmp_path, "all"), Honest().events
    for event in events:
        writer.add(event)
    assert Record.load(tmp_path).events == events
