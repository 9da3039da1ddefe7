"""`kedge pay` when a file is cut short, or comes a second time."""

import pytest

from rigs.clocks import clocks_off_by
from rigs.desk import (
    HEADER,
    ONE,
    REQUEST,
    Desk,
    a_week_later,
    advice,
    code,
    expect_paid,
    invoices,
    ledger,
    repeated,
    statuses,
)
from rigs.payment_files import padded
from rigs.service import LONG, expect, kedge, require, within

LONG_FILE = invoices(2 * REQUEST + 5)


def of_unknown_sender(outcome):
    return [at for at, it in enumerate(outcome.json["results"]) if it.get("sent") == "unknown"]


@pytest.mark.parametrize("batch", [(), ("--batch", "May")])
def test_a_file_that_was_cut_short_last_week_is_finished_only_when_asked(
    service, desk, file, batch
):
    words = (*file(LONG_FILE), *batch)
    printed = desk.cut_short(*words, at=2)
    sent = ledger(service)
    assert [each["reference"] for each in sent] == LONG_FILE[:REQUEST]
    with a_week_later(service):
        before, refusal = service.balance(), desk.pay(*words)
        assert code(refusal) == "already_sent" and repeated(refusal) == list(range(REQUEST))
        assert sent[0]["time"] in refusal.json["error"]["message"]
        expect_paid(service, before)
        done = desk.pay(*words, *printed)
        assert done.ok and statuses(done) == ["settled"] * len(LONG_FILE)
        expect_paid(service, before + REQUEST + 5)


def test_a_file_is_known_a_week_later_however_it_comes_back(site, service, desk, file):
    require(desk.pay(*file("abb")).ok, "the first run")
    with a_week_later(service):
        before = service.balance()
        for rows, known in ("abb", [0, 1, 2]), ("bba", [0, 1, 2]), ("b", [0]), ("cbbb", [1, 2]):
            done = desk.pay(*file(rows))
            assert (code(done), repeated(done)) == ("already_sent", known)
        assert code(desk.pay(*padded(site.dir / "day.json", "abb"))) == "already_sent"
        expect_paid(service, before)
        assert desk.pay(*file("abb"), "--batch", "this week").ok
        expect_paid(service, before + 3)


def test_a_batch_is_refused_without_its_name(service, desk, file):
    require(desk.pay(*file("ab"), "--batch", "May").ok, "the batch")
    for rows in "ab", "ba", "b", "cb":
        for flags in (), ("--resume",):
            done = desk.pay(*file(rows), *flags)
            expect(code(done) == "already_sent" and done.names("batch's name"), "a refusal", done)
    expect_paid(service, 2)


def test_a_batch_whose_request_or_reply_is_lost(service, desk, file):
    for day, paid in (1, 3), (2, None), (3, 9):
        words = (*file(invoices(3)), "--batch", day)
        printed = desk.cut_short(*words, paid=paid)
        for _ in range(2):
            expect((done := desk.pay(*words, *printed)).ok, "the advice to work", done)
            expect_paid(service, 3 * day)


@pytest.mark.parametrize("batch", [(), ("--batch", "May")])
def test_a_row_that_was_paid_apart_while_its_file_was_on_its_way(service, desk, file, batch):
    trap = desk.trapped(*file("ab"), *batch, pauses=True)
    require(desk.pay(*file("cb", "other.csv"), *batch).ok, "the other file")
    trap.open()
    done = trap.run.outcome()
    assert (code(done), repeated(done)) == ("already_sent", [1])
    assert desk.pay(*file("ab"), *batch, "--resume").ok
    expect_paid(service, 3)


@pytest.mark.parametrize("batch", [(), ("--batch", "May")])
def test_an_equal_file_that_another_desk_sent_meanwhile_is_named(service, desk, file, batch):
    trap = desk.trapped(*file("ab"), *batch, pauses=True)
    require(desk.pay(*file("ab"), *batch).ok, "the other desk's")
    trap.open()
    done = trap.run.outcome()
    # If its request had left when the connection broke, it cannot tell the other from its own.
    due = (None, [], [0, 1]) if done.names("An answer was lost") else ("already_sent", [0, 1], [])
    assert (code(done), repeated(done), of_unknown_sender(done)) == due
    expect_paid(service, 2)


def test_a_row_whose_answer_was_lost_is_not_listed_as_sent_before(site, service, desk):
    def with_ids(*names):
        lines = "".join(f"{name},A,B,1,EUR,rent\n" for name in names)
        (path := site.dir / f"{len(names)}.csv").write_text(f"id,{HEADER}\n{lines}")
        return "--file", path

    def unanswered(*words, paid):
        trap = desk.trapped(*words, arrives=True)
        require(within(LONG, lambda: service.balance() == paid), "not paid")
        trap.open()
        return trap.run.outcome()

    require(desk.pay(*with_ids("May")).ok, "the other desk's")
    done = unanswered(*with_ids("May", "June"), paid=2)
    assert done.ok and done.json["sent_before"] == 1 and repeated(done) == [0]
    # Nobody else can have sent an id that the run has just made.
    done = unanswered(*ONE, paid=3)
    assert done.ok and done.json["sent_before"] == 0 and not of_unknown_sender(done)
    expect_paid(service, 3)


def test_a_batch_that_begins_like_one_that_was_cut_short(service, desk, file):
    monday, tuesday = (
        (*file([*LONG_FILE[:REQUEST], it], it), "--batch", it) for it in ("Mon", "Tue")
    )
    printed = desk.cut_short(*monday, at=2)
    assert (done := desk.pay(*tuesday)).ok and not repeated(done)
    assert desk.pay(*monday, *printed).ok
    expect_paid(service, 2 * REQUEST + 2)


def test_rows_with_ids_need_no_flag(site, service, desk):
    def pay(*rows):
        lines = (f"{name},A,B,{amount},EUR,rent\n" for name, amount in rows)
        (path := site.dir / "ids.csv").write_text(f"id,{HEADER}\n" + "".join(lines))
        return desk.pay("--file", path)

    assert pay(("May", 1)).ok
    assert (done := pay(("June", 1), ("May", 1))).ok and repeated(done) == [1]
    assert not (done := pay(("May", 2))).ok and done.names("id_conflict")
    assert pay(("July", 1), ("July", 1)).names("lines 2 and 3")
    expect_paid(service, 2)


def test_a_rows_id_never_changes(desk, file):
    """A release that derived others would pay the files of this one again."""
    for batch, due in [
        ((), "row-c4ba9ffb56e3463d973c6af2bb503274"),
        (("--batch", "May"), "batch-row-58c78322b0136376481b4df23eb997be"),
    ]:
        assert desk.pay(*file(["rent"] * 2), *batch).json["results"][1]["id"] == due


def test_a_long_file_repeated_after_its_rest_was_paid(service, desk, file):
    printed = desk.cut_short(*file(LONG_FILE), at=2)
    require(desk.pay(*file(LONG_FILE[: REQUEST - 1 : -1], "rest.csv")).ok, "the rest")
    assert code(desk.pay(*file(LONG_FILE))) == "already_sent"
    assert desk.pay(*file(LONG_FILE), *printed).json["sent_before"] == len(LONG_FILE)
    expect_paid(service, len(LONG_FILE))


def test_a_file_from_a_second_desk_or_with_other_line_ends(site, service, desk, file):
    other = Desk(site, service, "other")
    for paid, rows in enumerate([["net"], ["wage", "a typo", "b typo"], ["Acme\nHigh Street"]], 1):
        desk.pay(*file(rows))
        other.pay(*file(rows, line_end="\r\n"))
        expect_paid(service, paid)


def test_a_sorted_file_from_a_machine_whose_clock_is_fast(service, desk, file):
    require(desk.pay(*file(["b", "a"])).ok, "the first file")
    with clocks_off_by("+6d"):
        desk.pay(*file(["a", "b"]))
    expect_paid(service, 2)


def test_a_busy_payers_file_that_repeats_three_rows(service, desk, file):
    row = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    for sequence in range(1, 64):
        request = {"channel": "cards", "sequence": sequence, "payments": [row] * 8000}
        require(service.ask("/v1/payments", request, seconds=LONG)[0] == 200, "a card payment")
    rows = invoices(1097)
    require(desk.pay(*file(rows[:100])).ok, "the first file")
    desk.pay(*file(rows[-1:] + rows[97:-1]))
    expect_paid(service, 63 * 8000 + 100)


def test_a_file_and_its_sorted_copy_at_once(site, service, desk, file):
    other = Desk(site, service, "other")
    for day in range(1, 9):
        rows = invoices(500, f"day {day}")
        files = file(rows), file(sorted(rows), "sorted.csv")
        runs = [desk.start("pay", *files[0]), other.start("pay", *files[1])]
        codes = {code(run.outcome()) for run in runs}
        expect(codes == {None, "already_sent"}, "one to be refused", codes)
        expect_paid(service, 500 * day)


def test_an_outage_is_not_said_to_have_applied_nothing(service, desk, file):
    single = advice(desk.pay(*ONE).text)
    long = desk.cut_short(*file(LONG_FILE), at=2)
    service.kill()
    for words in ((*ONE, *single), file(LONG_FILE), (*file(LONG_FILE), *long)):
        done = desk.pay(*words, "--timeout", 1)
        expect(code(done) == "outcome_unknown" and done.json["error"]["in_doubt"], "doubt", done)
    fresh = desk.pay(*ONE, "--timeout", 1)
    expect(code(fresh) == "unavailable", "a new payment to be unavailable", fresh)


def test_a_file_that_ends_inside_a_quote(site, service, desk):
    (site.dir / "cut.csv").write_text('from,to,currency,amount\n"A","B","EUR","12')
    expect(desk.pay("--file", site.dir / "cut.csv").names("never closed"), "a refusal", "none")
    expect_paid(service, 0)


def test_a_rejected_account_fails_the_command(service):
    opening = ("open-accounts", "--bank", "bank", "--currency", "USD", "C", "B")
    for words in (("change-accounts", "--freeze", "A", "b"), opening):
        done = kedge(*words, "--dir", service.office)
        statuses = [each["status"] == "rejected" for each in done.json["results"]]
        expect(code(done) == "account_rejected" and statuses == [False, True], "exit 1", done)
