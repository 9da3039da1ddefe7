"""A row is taken for another payment, or a payment that it has had is overlooked."""

import hashlib
import unicodedata

import pytest

from rigs.bank_programs import go_back_to, image_of
from rigs.desk import (
    HEADER,
    ONE,
    REQUEST,
    Desk,
    a_week_later,
    expect_paid,
    invoices,
    statuses,
)
from rigs.payment_files import have_rejected
from rigs.reads import lose_segment_of, pay_until_saved, payment, post
from rigs.service import expect, release, require
from rigs.storm import saved_references
from rigs.upgrading import upgrade


@pytest.fixture
def old(site):
    """A service that 0.4.0 runs, and a desk."""
    with release("0.4.0"):
        service = site.service(names=["replica1"])
    return service, Desk(site, service)


def expect_no_false_success(service, done, due):
    balance = service.balance()
    expect(not done.ok or balance == due, f"a refusal, or {due} to have moved", balance)


def test_a_batch_that_is_resumed_without_its_name_after_an_equal_file(service, desk, file):
    wages = file(invoices(REQUEST + 2))
    require(desk.pay(*wages).ok, "March")
    due = service.balance() + REQUEST + 2
    desk.cut_short(*wages, "--batch", "April", at=2)
    expect_no_false_success(service, desk.pay(*wages, "--resume"), due)


def test_a_rejected_file_that_was_then_paid_as_a_batch(site, service, desk, file):
    saved = site.dir / "rejected.csv"
    have_rejected(service, desk, *file("a"))
    require(desk.pay(*file("a"), "--batch", "second try").ok, "the batch")
    desk.pay(*file("a"), "--rejected", saved)
    desk.pay("--file", saved)
    expect_paid(service, 1)


@pytest.mark.parametrize("is_retried", [True, False], ids=["retry first", "cancel first"])
def test_a_rejected_payment_that_is_cancelled_is_never_paid(site, service, desk, is_retried):
    saved = site.dir / "rejected.csv"
    have_rejected(service, desk, *ONE, "--id", "rent", "--rejected", saved)
    require(not is_retried or desk.pay("--file", saved).ok, "the retry")
    cancel = desk.start("payment", "rent", "--cancel").outcome()
    desk.pay("--file", saved)
    expect_no_false_success(service, cancel, 0)


def test_a_long_id_and_its_retry_that_were_both_lost_pay_once(site):
    service, saved = site.service(), site.dir / "rejected.csv"
    backup, desk = image_of(service, site.dir / "backup"), Desk(site, service)
    first = (*ONE, "--id", hashlib.sha256(b"rent").hexdigest())
    have_rejected(service, desk, *first, "--rejected", saved)
    require(desk.pay("--file", saved).ok, "the retry")
    go_back_to(service, backup)
    desk = Desk(site, service, "new")
    require(desk.pay(*first).ok, "the first try")
    desk.pay("--file", saved)
    expect_paid(service, 1)


def test_a_file_with_ids_that_was_cut_off_and_then_comes_whole(site, service, desk):
    path, whole = site.dir / "day.csv", f"id,{HEADER}\n1,A,B,1,EUR,rent\n2,A,B,1,EUR,fee\n"
    path.write_text(whole[: whole.index("nt\n")])
    desk.pay("--file", path)
    path.write_text(whole)
    done = desk.pay("--file", path)
    require(service.balance() == 2, "both rows")
    expect(not done.ok and done.names("may have settled"), "doubt about the cut row", done)


def test_an_old_rejected_row_whose_twin_settled(site, old):
    (service, desk), path, saved = old, site.dir / "fees.csv", site.dir / "rejected.csv"
    path.write_text(f"{HEADER}\nP,B,1,EUR,fee\nP,B,1,EUR,fee\n")
    with release("0.4.0"):
        service.operate("open-accounts", "--bank", "bank", "--currency", "EUR", "P")
        post(service, [payment("A", "P")])
        done = desk.pay("--file", path, "--rejected", saved)
        require(statuses(done) == ["settled", "rejected"], done)
    upgrade(service)
    with a_week_later(service):
        post(service, [payment("A", "P")])
        due = service.balance() + 1
        expect_no_false_success(service, desk.pay("--file", saved, "--resume"), due)


def test_an_old_rejected_row_whose_retry_is_cut_short(site, old, file):
    (service, desk), saved = old, site.dir / "rejected.csv"
    with release("0.4.0"):
        have_rejected(service, desk, *file("a"))
    upgrade(service)
    with a_week_later(service):
        desk.pay(*file("a"), "--resume", "--rejected", saved)
        desk.cut_short("--file", saved)
        done = desk.pay(*file("a"), "--resume", "--rejected", saved)
        expect(saved_references(saved) == ["a"], "the row that is still due", done)


def test_an_old_repeat_that_was_cut_short(old, file):
    (service, desk), wages = old, file(invoices(REQUEST + 2))
    with release("0.4.0"):
        require(desk.pay(*wages).ok, "March")
        desk.cut_short(*wages, "--again", at=2)
    upgrade(service)
    with a_week_later(service):
        due = service.balance() + 2
        expect_no_false_success(service, desk.pay(*wages, "--resume"), due)


def test_an_old_file_on_a_named_channel_in_a_lost_segment(site, file):
    with release("0.3.0"):
        service = site.service(names=["replica1"])
        desk, cards = Desk(site, service), [payment("A", "B")] * 1000
        post(service, cards)
        require(desk.pay(*file(["rent"]), "--channel", "desk").ok, "the first run")
        ends = [post(service, cards) for _ in range(5)]
    upgrade(service)
    with a_week_later(service):
        pay_until_saved(service, ends[2])
        desk.keep_current()
        service.stop()
        lose_segment_of(service, ends[0])
        service.start()
        desk.pay(*file(["rent"]))
        expect_paid(service, service.paid + 6 * len(cards) + 1)


def test_a_file_that_is_saved_again_in_decomposed_unicode(service, desk, file):
    require(desk.pay(*file(["März"])).ok, "the first run")
    desk.pay(*file([unicodedata.normalize("NFD", "März")]))
    expect_paid(service, 1)
