"""A bank that takes the manual's steps after a loss ends with the right books."""

from pathlib import Path

import pytest

from kedge import Halted, Payment
from rigs.bank_programs import Desk, go_back_to, image_of
from rigs.holds import add_payee
from rigs.service import expect, known_issue, require

PAGE = Path(__file__).parents[2] / "docs/bank/reconciling.md"
ORIGINAL = (
    *("pay", "--id", "invoice", "--from", "bank", "--to", "other"),
    *("--amount", 900, "--currency", "EUR"),
)
RETURN = (
    *("pay", "--id", "refund", "--from", "other", "--to", "bank"),
    *("--amount", 900, "--currency", "EUR", "--returns", "bank", "invoice"),
)


def two_banks(site):
    service = add_payee(site.service(), limit=10**6)
    return (
        service,
        Desk(service, site.dir / "payer"),
        Desk(service, site.dir / "payee", caller="other"),
    )


def accept_and_acknowledge(service, desk):
    desk.accept(service)
    require((done := desk.run("acknowledge", 1)).ok, done)


@known_issue("a return that comes early uses its id up")
def test_a_lost_return_is_made_again_although_its_sender_reconciles_first(site):
    service, payer, payee = two_banks(site)
    backup = image_of(service, site.dir / "backup")
    require(payer.run(*ORIGINAL).ok and payee.run(*RETURN).ok, "the payment and its return")
    go_back_to(service, backup)
    for desk, words in (payee, RETURN), (payer, ORIGINAL):
        accept_and_acknowledge(service, desk)
        desk.run(*words)
    again = payee.run(*RETURN)
    expect(again.ok, "the return that was acknowledged to settle", again)


def test_reading_on_after_a_loss_misses_no_payment_that_a_reader_had_yet_to_read(site):
    service, payer, payee = two_banks(site)
    with payee.client() as feed:
        read = list(feed.transactions())
        require(payer.run(*ORIGINAL).ok, "the payment that is kept")
    backup = image_of(service, site.dir / "backup")
    with payer.client() as bank:
        bank.pay([Payment("bank", "other", 1, "EUR")])
    go_back_to(service, backup)
    with payee.client() as feed, pytest.raises(Halted) as halt:
        feed.page()
    accept_and_acknowledge(service, payee)
    assert (
        "**Read on** from `after` + 1, or from your own place if that is earlier"
        in PAGE.read_text()
    )
    start = 1 + min(halt.value.after, max((it["seqno"] for it in read), default=0))
    with payee.client() as feed:
        read += feed.transactions(start)
    expect((ids := [it["id"] for it in read]) == ["invoice"], "the payment that was kept", ids)
