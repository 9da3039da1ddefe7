"""A file that an earlier release paid, whole or in part, does not pay twice after the upgrade."""

import pytest

from rigs.desk import (
    ONE,
    REQUEST,
    Desk,
    a_week_later,
    code,
    expect_paid,
    invoices,
    repeated,
    statuses,
)
from rigs.payment_files import have_rejected, padded
from rigs.reads import lose_segment_of, pay_until_saved, payment, post
from rigs.service import expect, release, require
from rigs.storm import saved_references
from rigs.upgrading import upgrade


@pytest.fixture
def service(site):
    with release("0.4.0"):
        return site.service(names=["replica1"], snapshot_every=200_000)


@pytest.mark.parametrize(
    ("sender", "flags"),
    [
        ("0.1.0", ()),
        ("0.3.0", ()),
        ("0.3.0", ("--channel", "desk")),
        ("0.4.0", ()),
        ("0.4.0", ("--again",)),
        ("0.4.0", ("--channel", "desk", "--sequence", 1)),
    ],
)
def test_a_paid_file_is_known_however_it_comes_back(site, service, desk, file, sender, flags):
    with release(sender):
        require(desk.pay(*padded(site.dir / "day.json", "abb"), *flags).ok, "the first run")
    upgrade(service)
    with a_week_later(service):
        before = service.balance()
        for rows, known in ("abb", [0, 1, 2]), ("bba", [0, 1, 2]), ("b", [0]), ("cbbb", [1, 2]):
            done = desk.pay(*file(rows))
            assert (code(done), repeated(done)) == ("already_sent", known)
        expect_paid(service, before)
        for rows in "cbbb", "bbbca":
            assert desk.pay(*file(rows), "--resume").ok
            expect_paid(service, before + 2)
        assert desk.pay(*file("d")).ok and desk.pay(*file("abb"), "--batch", "this week").ok
        expect_paid(service, before + 6)


@pytest.mark.parametrize("sender", ["0.3.0", "0.4.0"])
@pytest.mark.parametrize(
    "rows", [invoices(REQUEST + 2), ["fee"] * (REQUEST + 2)], ids=["distinct", "equal"]
)
def test_a_half_paid_file_is_finished(service, desk, file, sender, rows):
    with release(sender):
        desk.cut_short(*file(rows), at=2)
    upgrade(service)
    with a_week_later(service):
        before, refusal = service.balance(), desk.pay(*file(rows))
        assert (code(refusal), repeated(refusal)) == ("already_sent", list(range(REQUEST)))
        for copy in rows[::-1], rows:
            done = desk.pay(*file(copy), "--resume")
            assert done.ok and len(statuses(done)) == len(rows)
            expect_paid(service, before + 2)


@pytest.mark.parametrize("sender", ["0.3.0", "0.4.0"])
def test_only_the_rejected_rows_that_were_not_paid_since_are_saved(
    site, service, desk, file, sender
):
    words = (*file("ab"), "--rejected", saved := site.dir / "rejected.csv")
    with release(sender):
        have_rejected(service, desk, *words)
        require(desk.pay(*ONE, "--reference", "a").ok, "one row")
    upgrade(service)
    with a_week_later(service):
        before = service.balance()
        assert statuses(desk.pay(*words, "--resume")) == ["settled", "rejected"]
        assert saved_references(saved) == ["b"] and desk.pay("--file", saved).ok
        assert desk.pay(*words, "--resume").ok
        expect_paid(service, before + 1)


def test_a_service_that_is_not_upgraded_yet_pays_nothing_and_says_why(service, desk, file):
    for words in ONE, file("a"):
        expect(not (done := desk.pay(*words)).ok and done.names("upgraded"), "the cause", done)
    expect_paid(service, 0)


def test_a_lost_segment_that_may_hold_it_stops_a_file(site, file):
    with release("0.3.0"):
        service = site.service(names=["replica1"])
        desk, cards = Desk(site, service), [payment("A", "B")] * 1000
        post(service, cards)
        require(desk.pay(*file(["rent"])).ok, "the first run")
        ends = [post(service, cards) for _ in range(5)]
    upgrade(service)
    with a_week_later(service):
        pay_until_saved(service, ends[2])
        desk.keep_current()
        service.stop()
        lose_segment_of(service, ends[0])
        service.start()
        for flags in (), ("--resume",):
            assert code(desk.pay(*file(["rent"]), *flags)) == "history_unread"
        assert desk.pay(*file(["new"]), "--batch", "today").ok
