"""Rejected rows are saved, corrected and paid once, by whichever desk."""

import json

import pytest

from rigs.bank_programs import go_back_to, image_of
from rigs.desk import (
    HEADER,
    ONE,
    REQUEST,
    Desk,
    code,
    expect_paid,
    invoices,
    ledger,
    statuses,
)
from rigs.payment_files import have_rejected
from rigs.service import LONG, expect, require
from rigs.storm import saved_references


def test_a_resumed_file_reports_the_rows_that_its_first_run_had_rejected(site, service, desk, file):
    saved, rows = site.dir / "rejected.csv", invoices(REQUEST + 5)
    desk.cut_short(*file(["a typo", *rows]), at=2)
    assert code(desk.pay(*file(["corrected", *rows]))) == "already_sent"
    done = desk.pay(*file(["a typo", *rows]), "--rejected", saved, "--resume")
    assert (code(done), saved_references(saved)) == ("payment_rejected", ["a typo"])
    expect_paid(service, len(rows))


@pytest.mark.parametrize("name", ["", "invoice 7", "x" * 64])
def test_a_rerun_retries_nothing_and_reports_the_last_try(site, service, desk, name):
    tries = [site.dir / f"{it}.csv" for it in range(3)]
    tries[0].write_text(f"id,{HEADER}\n{name},A,X,1,EUR,rent\n")
    for at in 0, 1:
        assert statuses(desk.pay("--file", tries[at], "--rejected", tries[at + 1])) == ["rejected"]
    rerun = "--file", tries[0], "--resume", "--rejected", (saved := site.dir / "saved.csv")
    assert code(Desk(site, service, "other").pay(*rerun)) == "payment_rejected"
    assert saved.read_text() == tries[2].read_text() and len(ledger(service)) == 2
    for path in tries[2], saved:
        path.write_text(path.read_text().replace(",X,", ",B,"))
        assert desk.pay("--file", path).ok
    assert desk.pay(*rerun).ok and saved_references(saved) == []
    expect_paid(service, 1)


def test_a_recurring_file_that_is_rejected_and_paid_apart_each_time(site, service, desk, file):
    saved = site.dir / "rejected.csv"
    for week in 1, 2:
        words = (*file("ab"), "--batch", week)
        have_rejected(service, desk, *words, "--rejected", saved)
        assert statuses(desk.pay(*words)) == ["rejected"] * 2
        assert desk.pay("--file", saved).ok
        done = desk.pay(*words)
        assert (code(done), statuses(done)) == ("already_sent", ["settled"] * 2)
        expect_paid(service, 2 * week)


def test_equal_rejected_rows_of_which_one_was_paid_singly(site, service, desk, file):
    words = (*file(["fee"] * 3), "--rejected", saved := site.dir / "rejected.json")
    have_rejected(service, desk, *words)
    name = json.loads(saved.read_text())[1]["id"]
    require(desk.pay(*ONE, "--reference", "fee", "--id", name).ok, "one of them")
    assert statuses(desk.pay(*words)) == ["rejected", "settled", "rejected"]
    assert desk.pay("--file", saved).ok
    expect_paid(service, 3)


def test_a_refusal_leaves_no_other_files_rejected_rows(site, service, desk, file):
    saved = site.dir / "rejected.csv"
    for fault, due in (lambda: None, "already_sent"), (service.kill, "outcome_unknown"):
        desk.pay(*file(["a", "b typo"]), "--rejected", saved)
        require(saved_references(saved) == ["b typo"], "a rejected row")
        fault()
        patience = "--timeout", LONG if due == "already_sent" else 1
        assert code(desk.pay(*file("ac"), "--rejected", saved, *patience)) == due
        assert saved_references(saved) == []


@pytest.mark.parametrize("order", [1, -1], ids=["the file first", "the retry first"])
def test_a_row_and_its_retry_that_were_both_lost_pay_once(site, file, order):
    service, saved = site.service(), site.dir / "rejected.csv"
    backup, desk = image_of(service, site.dir / "backup"), Desk(site, service)
    have_rejected(service, desk, *file("a"), "--rejected", saved)
    require(desk.pay("--file", saved).ok, "the retry")
    go_back_to(service, backup)
    desk = Desk(site, service, "new")
    for words in [file("a"), ("--file", saved)][::order]:
        expect((done := desk.pay(*words, "--resume")).ok, "the row to have settled", done)
        expect_paid(service, 1)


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
        assert desk.pay("--file", saved).json["sent_before"] == 1
        assert code(desk.pay("--file", site.dir / name)) == "already_sent"
