"""A single payment is repeated with the sequence that the ledger lists, not the one printed."""

import pytest
from desk import ONE, a_week_later, advice, code, expect_paid, ledger, use_up_channels
from rig import expect, known_issue, release, require
from test_old_files import have_rejected


@pytest.mark.parametrize("channel", [None, "desk", "command-line", "used"])
def test_a_listed_sequence_pays_nothing_on_any_channel(service, desk, channel):
    words = (*ONE, "--channel", channel) if channel else ONE
    other = (*ONE, "--reference", "other", "--channel", "used", "--sequence", 1)
    require(desk.pay(*other).ok and (first := desk.pay(*words)).ok, "the payments")
    listed = ledger(service)[-1]
    for _ in range(2):
        done = desk.pay(*words, "--sequence", listed["sequence"])
        expect_paid(service, 2)
        expect(code(done) == "already_sent", "a refusal that names the payment", done)
    expect(desk.pay(*words, *advice(done.text)).json == first.json, "the advice to report it", done)
    whole = desk.pay(*ONE, "--channel", listed["channel"], "--sequence", listed["sequence"])
    expect(whole.json["results"] == first.json["results"], "its own channel to report it", whole)


def test_another_payment_with_that_number_can_be_made_once(service, desk):
    words = (*ONE, "--channel", "desk")
    require(desk.pay(*words).ok, "an equal payment, as a lane's first")
    with release("0.3.0"):
        trap = desk.trapped(*words, pauses=True)
    done = desk.pay(*words, *advice(trap.run.err.read_text()))
    expect(code(done) == "already_sent", "a refusal", done)
    expect(desk.pay(*words, "--sequence", 2).ok, "the advice to work", done)
    trap.open()
    expect(not trap.run.outcome().ok, "the request that was held to be refused", "a payment")
    expect_paid(service, 2)


def test_a_bank_with_all_its_channels_is_told_the_printed_number(service, desk):
    printed = advice(desk.pay(*ONE).text)
    use_up_channels(service)
    done = desk.pay(*ONE, "--sequence", 1)
    expect(done.names("settled as seqno") and advice(done.text) == printed, printed, done)


@known_issue("lanes are searched for a listed sequence only five days back")
def test_a_listed_sequence_pays_nothing_a_week_later(service, desk):
    require(desk.pay(*ONE).ok, "the payment")
    listed = ledger(service)[-1]
    words = (*ONE, "--sequence", listed["sequence"])
    with a_week_later(service):
        before = service.balance()
        done = desk.pay(*words, "--channel", listed["channel"])
        require(done.ok and service.balance() == before, "its own channel to report it")
        desk.pay(*words)
        expect_paid(service, before)


@known_issue("a chosen number is taken for the listed sequence of an equal payment")
def test_a_chosen_number_that_a_lanes_rejected_payment_has(service, desk):
    have_rejected(service, desk, *ONE)
    done = desk.pay(*ONE, "--channel", "gateway", "--sequence", 1)
    expect(done.ok, "it to be paid", done)
