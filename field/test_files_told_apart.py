"""Requests that are equal, but are those of two files or two desks."""

import re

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
    use_up_channels,
)
from rig import LONG, expect, release, require, within
from test_paying_storm import Storm
from test_times import clocks_off_by

STANDING = invoices(REQUEST, "standing order")


def file(site, name, rows):
    return "--file", payment_file(site.dir / f"{name}.csv", rows)


@pytest.mark.parametrize("flags", [(), ("--again",)], ids=["plain", "again"])
def test_a_file_that_begins_like_one_that_was_cut_short(site, service, desk, flags):
    monday, tuesday = file(site, "mon", [*STANDING, "mon"]), file(site, "tue", [*STANDING, "tue"])
    printed = desk.cut_short(*monday, at=2)
    done = desk.pay(*tuesday, *flags)
    expect(done.ok == bool(flags), "a refusal, unless it is due again", done)
    expect(not desk.pay(*tuesday, *flags, *printed).ok, "Monday's number to be refused", printed)
    expect(desk.pay(*monday).ok, "Monday's file to be finished", "a refusal")
    expect_paid(service, (REQUEST + 1) * (1 + done.ok))


def test_a_file_that_is_the_request_which_a_killed_run_was_about_to_send(site, service, desk):
    whole = (*file(site, "whole", [*STANDING, "last"]), "--again")
    printed = desk.cut_short(*whole)
    require(desk.pay(*file(site, "standing", STANDING)).ok, "the shorter file")
    expect(desk.pay(*whole, *printed).ok, "the advice to work", printed)
    expect_paid(service, 2 * REQUEST + 1)


@pytest.mark.parametrize("way", ["--again", "--channel"])
def test_equal_requests_from_two_desks_are_both_paid(site, service, desk, way):
    words = (*file(site, "rent", ["rent"]), way) if way == "--again" else (*ONE, way, "shared")
    require(desk.pay(*words).ok, "the first payment")
    printed = desk.cut_short(*words)
    require(Desk(site, service, "other").pay(*words).ok, "the other desk's payment")
    done = desk.pay(*words, *printed)
    done = desk.pay(*words) if code(done) == "sequence_conflict" else done
    expect(done.ok, "the advice to work", done)
    expect_paid(service, 3)


@pytest.mark.parametrize("way", ["--again", "--channel"])
def test_an_equal_request_that_is_held_on_its_way(site, service, desk, way):
    """It is the very first, and the desks are as good as on two machines."""
    words = (*file(site, "rent", ["rent"]), way) if way == "--again" else (*ONE, way, "shared")
    trap = desk.trapped(*words)
    printed = advice(trap.run.kill().text)
    other = Desk(site, service, "other").pay(*words)
    trap.release()
    told = [it.json["results"][0]["seqno"] for it in (other, desk.pay(*words, *printed)) if it.ok]
    expect(len(set(told)) == len(told) == service.balance(), "a payment for each who is told", told)


def test_again_does_not_finish_a_run_of_another_day(site, service, desk):
    words = (*file(site, "daily", [*STANDING, "last"]), "--again")
    printed = desk.cut_short(*words, at=2)
    refusal = desk.pay(*words)
    expect(code(refusal) == "already_sent" and advice(refusal.text) == printed, printed, refusal)
    anew = ("--sequence", re.search(r"with the number (\d+)", refusal.text)[1])
    for flags in (anew, printed, anew):
        expect(desk.pay(*words, *flags).ok, "the advice to work", flags)
    expect_paid(service, 2 * (REQUEST + 1))


def test_a_mistyped_number_begins_no_run(site, service, desk):
    words = (*file(site, "rent", ["rent"]), "--again")
    number = desk.pay(*words).json["sequence"]
    for wrong in (number + 1, number + 10**9, number // 10):
        expect(not desk.pay(*words, "--sequence", wrong).ok, "a refusal", wrong)
    expect_paid(service, 1)


def test_last_weeks_run_that_was_cut_short(site, service, desk):
    words = file(site, "weekly", [*STANDING, "last"])
    printed = desk.cut_short(*words, at=2)
    with a_week_later(service):
        before = service.balance()
        expect(code(desk.pay(*words)) == "already_sent", "a refusal", "none")
        expect(desk.pay(*words, *printed).ok, "its number to finish it", printed)
        expect_paid(service, before + 1)


def test_an_ordinary_file_leaves_nothing_but_its_rows(site, service, desk):
    for day in ("mon", "tue"):
        require(desk.pay(*file(site, day, [day])).ok, day)
    listed = [it["reference"] for it in ledger(service)]
    expect(listed == ["mon", "tue"], "two payments", listed)


def test_equal_rows_that_were_rejected_in_two_requests(site, service, desk):
    """P has the money for one of the three. However often the others are rejected, two are due."""
    service.operate("open-accounts", "--bank", "bank", "--currency", "EUR", "P")
    fund = lambda amount: desk.pay("--from", "A", "--to", "P", "--amount", amount, *ONE[6:]).ok  # noqa: E731
    day, saved = site.dir / "day.csv", site.dir / "rejected.csv"
    fee, others = "P,B,1,EUR,fee\n", "".join(f"A,B,1,EUR,{it}\n" for it in STANDING)
    day.write_text(f"{HEADER}\n{fee * 2}{others}{fee}")
    require(fund(1) and not desk.pay("--file", day, "--rejected", saved).ok, "two are rejected")
    expect(code(desk.pay("--file", saved)) == "payment_rejected", "them to be sent", "a refusal")
    require(fund(5), "the funds")
    day.write_text(f"{HEADER}\n{fee * 3}")
    expect(code(desk.pay("--file", day)) == "already_sent", "three to be refused", "no refusal")
    expect(desk.pay("--file", saved).ok, "two to be paid", "a refusal")
    expect_paid(service, REQUEST + 3)


def test_an_equal_payment_on_a_named_channel_after_an_accepted_loss(site):
    storm, words = Storm(site, 0), (*ONE, "--channel", "desk")
    desk, backup = storm.desks[0], storm.service.back_up(site.dir / "backup")
    lost = desk.pay(*words)
    storm.lose(backup)
    require(lost.ok and desk.pay(*words).ok, "a payment before the loss, and one after")
    expect_paid(storm.service, 1 + desk.pay(*words, *advice(lost.text)).ok)


def test_numbers_on_a_named_channel_across_two_losses(site):
    """A number reports what was kept, and sends what was lost, once."""
    storm, words, paid = Storm(site, 0), (*ONE, "--channel", "desk"), 0
    desk, other = storm.desks
    for name in ("first", "second"):
        kept = desk.pay(*words)
        backup = storm.service.back_up(site.dir / name)
        lost = [advice(desk.pay(*words).text) for _ in range(3)]
        storm.lose(backup)
        expect(desk.pay(*words, *advice(kept.text)).json == kept.json, "what was kept", kept)
        expect(desk.pay(*words, *lost[0]).ok, "the first that was lost to be sent", lost)
        held = other.cut_short(*words)
        runs = [desk.pay(*words, *flags) for flags in lost] + [other.pay(*words, *held)]
        expect(all(it.ok for it in runs), "each to be reported or sent", runs)
        seqnos = {it.json["results"][0]["seqno"] for it in runs}
        expect(len(seqnos) == 4, "a payment of its own for each", runs)
        expect(desk.pay(*ONE, *held).json == runs[-1].json, "the same without the channel", held)
        expect_paid(storm.service, paid := paid + 5)


def test_lost_payments_that_are_asked_for_newest_first_and_then_again(site):
    storm, rows = Storm(site, 0), [(*ONE, "--reference", it) for it in "abc"]
    desk = storm.desks[0]
    require(desk.pay(*ONE).ok, "a payment that is kept")
    backup = storm.service.back_up(site.dir / "backup")
    lost = [(words, advice(desk.pay(*words).text)) for words in rows]
    storm.lose(backup)
    for words, flags in reversed(lost):
        done = desk.pay(*words, *flags)
        expect(done.ok or desk.pay(*words).ok, "the advice to work", done)
    for words, flags in lost:
        desk.pay(*words, *flags)
    expect(storm.settled() == dict.fromkeys(["", *"abc"], 1), "each once", storm.settled())


def test_a_lane_is_not_used_again_after_an_accepted_loss(site):
    """The bank has all its lanes, so each new desk takes one of them."""
    storm, row = Storm(site, 0), {"from": "A", "to": "X", "amount": 1, "currency": "EUR"}
    lanes = [f"command-line-{100_000_000 + 16 * each}" for each in range(256)]
    for lane in lanes:
        request = {"channel": lane, "sequence": 1, "payments": [row]}
        require(storm.service.ask("/v1/payments", request, seconds=LONG)[0] == 200, "a lane")
    desk, other = storm.desks
    require(desk.pay(*ONE).json["channel"] in lanes, "a lane to be used again")
    storm.lose(storm.service.back_up(site.dir / "backup"))
    used = {it.pay(*ONE).json["channel"] for it in (desk, other)}
    expect(used.isdisjoint(lanes), "lanes that no lost payment had", used)


def test_a_bank_with_all_its_channels_uses_an_old_lane_only_if_nothing_was_lost(site):
    storm = Storm(site, 0)
    service, (desk, other) = storm.service, storm.desks
    require(desk.pay(*ONE).ok, "a lane")
    use_up_channels(service)
    require(within(LONG, lambda: service.recover().ok), "a recovery that loses nothing")
    expect((done := desk.pay(*ONE)).ok, "a payment on the old lane", done)
    backup = service.back_up(site.dir / "backup")
    lost = advice(desk.pay(*ONE).text)
    storm.lose(backup)
    new = other.pay(*ONE)
    expect(new.ok or new.names("its next number as --sequence"), "a way on", new)
    expect_paid(service, 2 + new.ok + desk.pay(*ONE, *lost).ok)


def test_runs_of_again_that_a_loss_took_are_each_sent_again(site):
    """Another file takes their place on the channel first."""
    storm, rent = Storm(site, 0), (*file(site, "rent", ["rent"]), "--again")
    desk, backup = storm.desks[0], storm.service.back_up(site.dir / "backup")
    printed = [advice(desk.pay(*rent).text) for _ in range(2)]
    storm.lose(backup)
    require(desk.pay(*file(site, "other", ["other"])).ok, "another file")
    for flags in printed * 2:
        done = desk.pay(*rent, *flags)
        done = desk.pay(*rent) if code(done) == "sequence_conflict" else done
        expect(done.ok, "the advice to work", done)
    expect_paid(storm.service, 3)


@pytest.mark.parametrize("paid", [2, None], ids=["arrived", "lost"])
@pytest.mark.parametrize("others", [0, 1, 2])
def test_again_with_the_number_that_0_3_0_printed(site, service, desk, paid, others):
    rent = (*file(site, "rent", ["rent"]), "--again")
    with release("0.3.0"):
        require(desk.pay(*rent).ok, "last month's rent")
        printed = desk.cut_short(*rent, paid=paid)
    for name in range(others):
        require(desk.pay(*file(site, name, [f"other {name}"])).ok, "another file")
    done = desk.pay(*rent, *printed)
    if not done.ok:
        expect(not paid, "the run to be reported", done)
        require(desk.pay(*rent).ok, "the advice")
    expect_paid(service, 2 + others)


def test_a_run_whose_rest_another_file_paid_is_told_how_to_end(site, service, desk):
    monday, tuesday = (file(site, day, [*STANDING, "fee", day]) for day in ("mon", "tue"))
    printed = desk.cut_short(*monday, "--again", at=2)
    require(desk.pay(*tuesday, "--again").ok, "Tuesday's file")
    refusal = desk.pay(*monday, "--again", *printed)
    expect(refusal.names(f"from line {REQUEST + 2} on"), "the rows that are left", refusal)
    expect(not advice(refusal.text), "no advice to type the same again", refusal)
    require(desk.pay(*file(site, "rest", ["fee", "mon"]), "--again").ok, "the advice")
    expect_paid(service, 2 * (REQUEST + 2))


def test_a_run_is_known_whatever_year_the_ledger_is_in(site):
    with clocks_off_by("-4000d"):
        service = site.service()
    desk, rent = Desk(site, service), (*file(site, "rent", ["rent"]), "--again")
    printed = advice(desk.pay(*rent).text)
    expect(desk.pay(*rent, *printed).ok, "its results", "a refusal")
    with a_week_later(service):
        before = service.balance()
        expect(desk.pay(*rent, *printed).ok and not desk.pay(*rent[:2]).ok, "it to be known", "no")
        expect(service.balance() == before, "nothing to move", service.balance() - before)
    paid = [it for it in ledger(service) if it["reference"] == "rent"]
    expect(len(paid) == 1, "one payment", paid)


def test_again_goes_on_past_another_file_that_shares_a_row(site, service, desk):
    trap = desk.trapped(*file(site, "long", [*STANDING, "fee"]), "--again", at=2, pauses=True)
    require(desk.pay(*file(site, "fee", ["fee"]), "--again").ok, "the other file")
    trap.open()
    done = trap.run.outcome()
    expect(done.ok, "the long file to be paid", done)
    expect_paid(service, REQUEST + 2)


def test_a_rerun_of_again_that_is_overtaken_by_its_own_rest(site, service, desk):
    words = (*file(site, "long", [*STANDING, "last"]), "--again")
    trap = desk.trapped(*words, *desk.cut_short(*words, at=2), pauses=True)
    require(Desk(site, service, "other").pay(*file(site, "rest", ["last"])).ok, "its rest")
    trap.open()
    done = trap.run.outcome()
    expect(code(done) == "already_sent", "a refusal", done.text[:500])
    expect_paid(service, REQUEST + 1)


def test_a_run_of_again_that_was_cut_short_last_week(site, service, desk):
    words = file(site, "rent", [*STANDING, "last"])
    require(desk.pay(*words).ok, "the first month")
    printed = desk.cut_short(*words, "--again", at=2)
    with a_week_later(service):
        before = service.balance()
        for flags in ((), ("--again",)):
            done = desk.pay(*words, *flags)
            expect(done.names("has not finished"), "a refusal", done.text[:500])
            expect(advice(done.text) == printed, printed, advice(done.text))
        expect(desk.pay(*words, "--again", *printed).ok, "its number to finish it", printed)
        expect_paid(service, before + 1)
        expect(desk.pay(*words, "--again").ok, "the next run", "a refusal")


@pytest.mark.parametrize("flags", [(), ("--channel", "desk")], ids=["lane", "named"])
def test_a_single_payment_with_a_mistyped_number(service, desk, flags):
    number = str(desk.pay(*ONE, *flags).json["sequence"])
    digits = range(len(number))
    wrong = [f"{number[:at]}{int(number[at]) % 9 + 1}{number[at + 1 :]}" for at in digits]
    for typed in wrong:
        done = desk.pay(*ONE, *flags, "--sequence", typed)
        expect(done.names("Check its digits"), "a refusal that leads to no new payment", done)
    expect_paid(service, 1)


@pytest.mark.parametrize("arrived", [True, False], ids=["arrived", "lost"])
def test_a_single_payment_repeated_on_another_channel(service, desk, arrived):
    # The SHA-256 of the last is that of "north", modulo 997: no few digits tell all names apart.
    others = ["south", "desk-420"]
    require(all(desk.pay(*ONE, "--channel", it).ok for it in ("north", *others)), "one each")
    printed = desk.cut_short(*ONE, "--channel", "north", paid=4 if arrived else None)
    wrong = [("--channel", it) for it in (*others, "nroth")]
    runs = [desk.pay(*ONE, *flags, *printed) for flags in (*wrong, (), ("--channel", "north"))]
    expect_paid(service, 4)
    expect(all(it.ok and it.json == runs[-1].json for it in runs), "its own result", runs)


def test_two_losses_that_each_take_the_same_request_of_a_named_channel(site):
    storm, words = Storm(site, 0), (*ONE, "--channel", "desk")
    desk = storm.desks[0]
    require(desk.pay(*words).ok, "the first, which is kept")
    backup = storm.service.back_up(site.dir / "first")
    earlier = [advice(desk.pay(*words).text) for _ in range(2)]
    storm.lose(backup)
    backup = storm.service.back_up(site.dir / "second")
    later = advice(desk.pay(*words).text)
    storm.lose(backup)
    require(all(desk.pay(*words, *flags).ok for flags in earlier), "the first two to be sent")
    expect((done := desk.pay(*words, *later)).ok, "the third to be sent", done)
    expect_paid(storm.service, 4)
