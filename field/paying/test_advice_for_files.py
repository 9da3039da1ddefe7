"""Whoever does what the refusal of a file says pays each row exactly once."""

from rigs.desk import Desk, a_week_later, code, expect_paid, ledger, repeated
from rigs.reads import lose_segment_of, pay_until_saved, payment, post
from rigs.service import LONG, release, require, within
from rigs.upgrading import upgrade


def test_rows_that_had_just_arrived_from_elsewhere(service, desk, file):
    trap = desk.trapped(*file("ab"), pauses=True)
    require(desk.pay(*file("cb", "other.csv")).ok, "the other file")
    trap.open()
    done = trap.run.outcome()
    assert done.names("had just arrived from elsewhere"), done
    expect_paid(service, 3)
    others = *file(["ab"[at] for at in repeated(done)], "others.csv"), "--batch", "others"
    assert desk.pay(*others).ok and code(desk.pay(*others)) == "already_sent"
    assert sorted(it["reference"] for it in ledger(service)) == list("abbc")
    expect_paid(service, 4)


def test_rows_that_nothing_tells_from_earlier_ones(site, file):
    def still_due():
        paid = [it["reference"] for it in ledger(service)]
        return [row for row in "ab" if paid.count(row) < 2]

    with release("0.4.0"):
        service = site.service(names=["replica1"])
        desk = Desk(site, service)
        require(desk.pay(*file("ab")).ok, "March")
        require(desk.pay(*file("a"), "--again").ok, "a part of April")
    upgrade(service)
    with a_week_later(service):
        before = service.balance()
        for flags in (), ("--resume",):
            assert (done := desk.pay(*file("ab"), *flags)).names("Nothing shows whether"), done
        expect_paid(service, before)
        rest = *file(still_due(), "rest.csv"), "--batch", "April"
        assert desk.pay(*rest).ok and not still_due()
        assert code(desk.pay(*rest)) == code(desk.pay(*file("ab"))) == "already_sent"
        expect_paid(service, before + 1)


def test_rows_that_unread_history_may_hold(site, file):
    with release("0.3.0"):
        service = site.service(names=["replica1"])
        desk, cards = Desk(site, service), [payment("A", "B")] * 1000
        post(service, cards)
        require(desk.pay(*file(["rent"])).ok, "the first run")
        ends = [post(service, cards) for _ in range(5)]
    unsure, due = file(["rent", "fee"], "unsure.csv"), file(["new"], "due.csv")
    upgrade(service)
    with a_week_later(service):
        pay_until_saved(service, ends[2])
        desk.keep_current()
        service.stop()
        segment, content = next(iter(lose_segment_of(service, ends[0]).items()))
        service.start()
        before = service.balance()
        for words in unsure, due:
            assert (done := desk.pay(*words)).names("Try again later"), done
        assert desk.pay(*due, "--batch", "today").ok
        expect_paid(service, before + 1)

        service.stop()
        segment.write_bytes(content)
        service.start()
        assert within(LONG, lambda: code(desk.pay(*unsure)) == "already_sent")
        assert (done := desk.pay(*unsure, "--resume")).ok and repeated(done) == [0], done
        assert code(desk.pay(*due)) == "already_sent"
        expect_paid(service, before + 2)
