"""`kedge pay` when a run is cut short, or a payment comes a second time."""

import json
import re
import shutil
import subprocess
from contextlib import nullcontext
from pathlib import Path

import pytest
from desk import (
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
    payment_file,
)
from rig import LONG, expect, kedge, program, release, require
from test_paying_storm import Storm
from test_times import clocks_off_by

LONG_FILE = invoices(2 * REQUEST + 5)


@pytest.fixture
def file(site):
    """Writes rows, and gives the flag that pays them."""
    return lambda rows, name="day.csv", **how: (
        "--file",
        payment_file(site.dir / name, rows, **how),
    )


def test_a_long_file_finished_with_any_number_that_was_printed(service, desk, file):
    _, run = desk.cut_short(*file(LONG_FILE), at=2)
    for number in (2, run, 1, 3):
        done = desk.pay(*file(LONG_FILE), "--sequence", number)
        expect_paid(service, len(LONG_FILE))
        expect(code(done) == (None if number in (2, run) else "already_sent"), "its end", done)
        expect(len(done.json["results"]) == len(LONG_FILE), "every result", done)


def test_a_long_file_repeated_after_its_rest_was_paid(service, desk, file):
    printed = desk.cut_short(*file(LONG_FILE), at=2)
    require(desk.pay(*file(LONG_FILE[: REQUEST - 1 : -1], "rest.csv")).ok, "the rest")
    for flags in ((), printed):
        expect(code(desk.pay(*file(LONG_FILE), *flags)) == "already_sent", "a refusal", "none")
    expect_paid(service, len(LONG_FILE))


def test_a_resumed_file_reports_the_rows_that_its_first_run_had_rejected(site, service, desk, file):
    saved, rows = site.dir / "rejected.csv", ["a typo", *LONG_FILE]
    words = ("--rejected", saved, "--channel", "desk")
    desk.cut_short(*file(rows), *words, at=3)
    require(desk.pay(*ONE, "--channel", "desk").ok, "another payment")
    corrected = desk.pay(*file(["corrected", *LONG_FILE]), *words)
    expect(code(corrected) == "already_sent", "the corrected file to be refused", corrected)
    done = desk.pay(*file(rows), *words)
    expect(code(done) == "payment_rejected" and "a typo" in saved.read_text(), "that row", done)
    expect_paid(service, len(LONG_FILE) + 1)


def test_a_file_from_a_second_desk_or_with_other_line_ends(site, service, desk, file):
    other = Desk(site, service, "other")
    for paid, rows in enumerate([["net"], ["wage", "a typo", "b typo"], ["Acme\nHigh Street"]], 1):
        desk.pay(*file(rows), "--channel", "one")
        other.pay(*file(rows, line_end="\r\n"), "--channel", "two")
        expect_paid(service, paid)


def test_a_sorted_file_from_a_machine_whose_clock_is_fast(service, desk, file):
    require(desk.pay(*file(["b", "a"])).ok, "the first file")
    with clocks_off_by("+6d"):
        desk.pay(*file(["a", "b"]))
    expect_paid(service, 2)


def test_a_week_later_only_the_same_file_is_refused(service, desk, file):
    with release("0.3.0"):
        require(desk.pay(*file(["old", "older"])).ok, "0.3.0's file")
    require(desk.pay(*file(["b", "a"])).ok and desk.pay(*file(["", ""])).ok, "the first files")
    with a_week_later(service):
        for rows in (["old", "older"], ["b", "a"], ["", ""]):
            expect(code(desk.pay(*file(rows))) == "already_sent", "a refusal", rows)
        for rows in (["older", "old"], ["a"], [""]):
            expect(desk.pay(*file(rows)).ok, "a new file to be paid", rows)


def test_a_busy_payers_file_that_repeats_three_rows(service, desk, file):
    row = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    for sequence in range(1, 64):
        request = {"channel": "cards", "sequence": sequence, "payments": [row] * 8000}
        require(service.ask("/v1/payments", request, seconds=LONG)[0] == 200, "a card payment")
    rows = invoices(1097)
    require(desk.pay(*file(rows[:100])).ok, "the first file")
    desk.pay(*file(rows[-1:] + rows[97:-1]))
    expect_paid(service, 63 * 8000 + 100)


def test_a_run_of_again_whose_reply_is_lost(service, desk, file):
    words = (*file(invoices(3)), "--again")
    require(desk.pay(*words).ok, "the first day")
    for day, paid in ((2, 6), (3, None)):
        printed = desk.cut_short(*words, paid=paid)
        for _ in range(2):
            done = desk.pay(*words, *printed)
            expect(done.ok, "the advice to work", done)
            expect_paid(service, 3 * day)


def test_a_corrected_file_overtakes_the_first_ones_request(site, service, desk, file):
    trap = desk.trapped(*file(["a", "b"]), "--channel", "one")
    printed = advice(trap.run.kill().text)
    require(Desk(site, service, "other").pay(*file(["a", "c"], "new.csv")).ok, "the correction")
    trap.release()
    desk.pay(*file(["a", "b"]), "--channel", "one", *printed)
    expect_paid(service, 2)


def test_a_file_and_its_sorted_copy_at_once(site, service, desk, file):
    other = Desk(site, service, "other")
    for day in range(1, 9):
        rows = invoices(500, f"day {day}")
        files = file(rows), file(sorted(rows), "sorted.csv")
        runs = [desk.start("pay", *files[0]), other.start("pay", *files[1])]
        codes = {code(run.outcome()) for run in runs}
        expect(codes == {None, "already_sent"}, "one to be refused", codes)
        expect_paid(service, 500 * day)


@pytest.mark.parametrize("flags", [(), ("--channel", "machine")])
def test_equal_payments_at_once_from_two_folders(site, service, desk, flags):
    desks = [desk, Desk(site, service, "other")] * 2
    for _ in range(10):
        runs = [each.start("pay", *ONE, *flags) for each in desks]
        require(all(run.outcome().ok for run in runs), "a payment failed")
    expect_paid(service, 40)
    channels = service.ask("/v1/channels")[1]["channels"]
    expect(len(channels) <= 4, "a channel for each command that runs at once", channels)


def test_equal_payments_at_once_under_two_keys_of_one_bank(site, service, desk):
    service.operate("key", "add", "--bank", "bank", service.new_key("next"))
    other = Desk(site, service, "other")
    for ending in "pem", "key":
        shutil.copy(service.office / f"next.{ending}", other.dir / f"bank.{ending}")
    for _ in range(10):
        runs = [each.start("pay", *ONE) for each in (desk, other) * 2]
        require(all(run.outcome().ok for run in runs), "a payment failed")
    expect_paid(service, 40)


def test_an_equal_payment_while_the_key_file_is_replaced(service, desk):
    trap = desk.trapped(*ONE, pauses=True)
    shutil.copy(desk.dir / "bank.key", desk.dir / "new.key").rename(desk.dir / "bank.key")
    require(desk.pay(*ONE).ok, "the second payment")
    trap.open()
    expect((done := trap.run.outcome()).ok, "the first to settle", done)
    expect_paid(service, 2)


@pytest.mark.parametrize("flags", [(), ("--channel", "machine")])
def test_a_rerun_after_an_equal_payment(service, desk, flags):
    printed = desk.cut_short(*ONE, *flags, paid=1)
    require(desk.pay(*ONE, *flags).ok, "the next payment")
    rerun = desk.pay(*ONE, *flags, *printed)
    seqnos = [each["seqno"] for each in rerun.json.get("results", [])]
    first = next(each["seqno"] for each in ledger(service) if each["status"] == "settled")
    expect(seqnos == [first], "the first payment's result", rerun)

    printed = desk.cut_short(*ONE, *flags)
    require(desk.pay(*ONE, *flags).ok, "the next payment")
    expect_paid(service, 3 + desk.pay(*ONE, *flags, *printed).ok)


def test_machines_that_never_come_back_do_not_use_up_the_channels(site, service):
    row = {"from": "A", "to": "X", "amount": 1, "currency": "EUR"}
    for lane in range(100_000_000, 100_000_256):
        request = {"channel": f"command-line-{lane}", "sequence": 1, "payments": [row]}
        require(service.ask("/v1/payments", request, seconds=LONG)[0] == 200, "a lane")
    runs = [Desk(site, service, f"pod{each}").start("pay", *ONE) for each in range(8)]
    require(all(run.outcome().ok for run in runs), "a payment failed")
    expect_paid(service, 8)
    channels = len(service.ask("/v1/channels")[1]["channels"])
    expect(channels == 256, "no new channel", channels)


def test_numbers_that_0_3_0_printed(service, desk, file):
    paid = 0
    for words, at, rows in ((ONE, 1, 1), (file(["a"], "a.csv"), 1, 1), (file(LONG_FILE), 2, None)):
        with release("0.3.0"):
            trap = desk.trapped(*words, at=at)
        # It still holds the lock on its key, which this release does not take.
        words = (*words, *advice(trap.run.err.read_text()))
        first = desk.pay(*words)
        trap.release()
        trap.run.kill()
        paid += rows or len(LONG_FILE)
        expect(first.ok and code(desk.pay(*words)) in (None, "already_sent"), "to finish", first)
        expect_paid(service, paid)


def test_an_outage_is_not_said_to_have_applied_nothing(service, desk, file):
    single = advice(desk.pay(*ONE).text)
    long = desk.cut_short(*file(LONG_FILE), at=2)
    service.kill()
    for words in ((*ONE, *single), file(LONG_FILE), (*file(LONG_FILE), *long)):
        done = desk.pay(*words, "--timeout", 1)
        expect(code(done) == "outcome_unknown" and done.json["error"]["in_doubt"], "doubt", done)
    fresh = desk.pay(*ONE, "--timeout", 1)
    expect(code(fresh) == "unavailable", "a new payment to be unavailable", fresh)


def test_a_halt_leaves_an_earlier_run_in_doubt(site):
    storm = Storm(site, 0)
    desk = storm.desks[0]
    printed = desk.cut_short(*ONE, paid=1)
    storm.service.restore(storm.service.back_up(site.dir / "backup"))
    require(storm.service.recover_as_advised().ok, "no recovery")
    done = desk.pay(*ONE, *printed)
    is_told = done.json["error"].get("in_doubt") and done.names(" ".join(printed))
    expect(code(done) == "loss_accepted" and is_told, "doubt, and the number to repeat", done)


def test_results_that_cannot_be_printed(service):
    with Path("/dev/full").open("w") as full:
        command = [program(), "pay", *map(str, ONE), "--dir", service.office, "--as", "bank"]
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
    expect("Money may have moved" in done.stderr, "a warning", done.stderr)


def test_a_file_that_ends_inside_a_quote(site, service, desk):
    (site.dir / "cut.csv").write_text('from,to,currency,amount\n"A","B","EUR","12')
    expect(desk.pay("--file", site.dir / "cut.csv").names("never closed"), "a refusal", "none")
    expect_paid(service, 0)


def test_rejected_rows_are_paid_as_they_were_saved(site, service, desk):
    service.operate("open-accounts", "--bank", "bank", "--currency", "EUR", "P")
    padded = {"from": "P", "to": "B", "amount": 1, "currency": "EUR", "reference": " 007 "}
    files = {
        "address.csv": HEADER.replace(",", ";") + '\nP;B;1;EUR;"Acme, Inc.\n1, High St, Leeds"\n',
        "twins.csv": HEADER + "\nA,P,1,EUR,funds\nP,B,1,EUR,fee\nP,B,1,EUR,fee\n",
        "padded.json": json.dumps([padded]),
    }
    saved = site.dir / "rejected.csv"
    for name, text in files.items():
        (site.dir / name).write_text(text)
        due = desk.pay("--file", site.dir / name, "--rejected", saved).json["results"][-1]
        require(desk.pay("--from", "A", "--to", "P", *ONE[4:]).ok, "the funds")
        paid = desk.pay("--file", saved)
        expect(paid.ok and paid.json["results"][0]["reference"] == due["reference"], due, paid)
        for path in (saved, site.dir / name):
            expect(code(desk.pay("--file", path)) == "already_sent", "a refusal", path)


@pytest.mark.parametrize("is_later", [False, True], ids=["the same day", "a week later"])
@pytest.mark.parametrize("funds", [0, 1], ids=["all", "one"])
def test_a_recurring_file_whose_rows_are_rejected(site, service, desk, funds, is_later):
    """The rows that are saved are a file that was paid the time before."""
    service.operate("open-accounts", "--bank", "bank", "--currency", "EUR", "P")
    wages, saved = site.dir / "wages.csv", site.dir / "rejected.csv"
    wages.write_text(HEADER + "\nP,B,1,EUR,Ann\nP,B,1,EUR,Bob\n")

    def fund(amount):
        words = "--from", "A", "--to", "P", "--currency", "EUR", "--amount", amount
        require(not amount or desk.pay(*words).ok, "the funds")

    def pay_day(*flags):
        before = service.balance()
        fund(funds)
        done = desk.pay("--file", wages, "--rejected", saved, *flags)
        require(code(done) == "payment_rejected", done)
        fund(2 - funds)
        if flags:
            done = desk.pay("--file", saved)
            is_true = done.names("all were rejected") and "results" not in done.json
            expect(code(done) == "already_sent" and is_true, "a refusal with no old results", done)
            expect_paid(service, before + funds)
        expect((done := desk.pay("--file", saved, *flags)).ok, "the rows to be paid", done)
        fund(2)
        for path in (saved, wages):
            expect(code(desk.pay("--file", path)) == "already_sent", "a refusal", path)
        require(desk.pay("--from", "P", "--to", "A", "--currency", "EUR", "--amount", 2).ok, "back")
        expect_paid(service, before + 2)

    pay_day()
    with a_week_later(service) if is_later else nullcontext():
        pay_day("--again")


def test_a_corrected_file_with_equal_rows_of_which_one_was_rejected(site, service, desk):
    service.operate("open-accounts", "--bank", "bank", "--currency", "EUR", "P")
    path, lines = site.dir / "fees.csv", [HEADER, *["P,B,1,EUR,fee"] * 2, "A,X,1,EUR,rent"]

    def pay(funds):
        words = "--from", "A", "--to", "P", "--currency", "EUR", "--amount", funds
        require(desk.pay(*words).ok, "the funds")
        path.write_text("\n".join([*lines, ""]))
        return desk.pay("--file", path)

    require(code(pay(1)) == "payment_rejected", "one fee of the two")
    lines[-1] = "A,B,1,EUR,rent"
    named = re.findall(r"line (\d+) as seqno", pay(5).text)
    lines = [line for number, line in enumerate(lines, 1) if str(number) not in named]
    expect((done := pay(1)).ok, "the advice to work", done)
    expect_paid(service, 3)


def test_a_rejected_account_fails_the_command(service):
    opening = ("open-accounts", "--bank", "bank", "--currency", "USD", "C", "B")
    for words in (("change-accounts", "--freeze", "A", "b"), opening):
        done = kedge(*words, "--dir", service.office)
        statuses = [each["status"] == "rejected" for each in done.json["results"]]
        expect(code(done) == "account_rejected" and statuses == [False, True], "exit 1", done)
