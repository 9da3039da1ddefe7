"""Accounts and payments that make every outcome occur, and make outcomes depend on order."""

import random
from collections.abc import Callable
from dataclasses import dataclass

from kedge import NewAccount, Payment
from kedge.model import Json

LARGEST = 2**63 - 1
TEXTS = ["", "invoice", 'a "quote", a \\ and a\nnew line', "Zürich 東京 🙂", "\x00", "x" * 600]
SIZES = [1, 1, 1, 2, 3, 5, 8, 20]
HUGE_SHARE, HUGEST = 0.0002, 8192
IDLE_BETWEEN = 2_000
BULK_ACCOUNTS_A_BANK = 500
LARGEST_BULK = 200


@dataclass(frozen=True)
class Workload:
    name: str
    mean_size: float
    payments: Callable[[random.Random, str, list[NewAccount], list[NewAccount]], list[Json]]
    """Draws a request's payments, given its id, the bank's own accounts and all accounts."""


def first_accounts(banks: list[str]) -> list[NewAccount]:
    """Few accounts with tight limits, and for each bank one that can overflow a payee."""
    shapes = [("EUR", 0), ("EUR", 5_000), ("EUR", 50_000), ("USD", 5_000), ("XAU", LARGEST)]
    return [
        NewAccount(f"{bank}/é {number}", bank, currency, limit)
        for bank in banks
        for number, (currency, limit) in enumerate(shapes)
    ]


def idle_accounts(after: NewAccount) -> list[NewAccount]:
    """Opened between the busy ones, to spread those over the pieces of a snapshot."""
    return [NewAccount(f"{after.id} idle {n}", after.bank, "EUR") for n in range(IDLE_BETWEEN)]


def bulk_accounts(banks: list[str]) -> list[NewAccount]:
    numbers = range(BULK_ACCOUNTS_A_BANK)
    return [NewAccount(f"{bank} {n}", bank, "EUR", 20_000) for n in numbers for bank in banks]


def _bulk(
    rng: random.Random, request: str, own: list[NewAccount], accounts: list[NewAccount]
) -> list[Json]:
    """Plain payments that are cheap to draw. Limits still bind, so order still matters."""
    size = rng.randint(1, LARGEST_BULK)
    payers, payees = rng.choices(own, k=size), rng.choices(accounts, k=size)
    amounts = rng.choices(range(1, 3_000), k=size)
    return [
        {"from": a.id, "to": b.id, "amount": n, "currency": "EUR", "reference": f"{request}/{i}"}
        for i, (a, b, n) in enumerate(zip(payers, payees, amounts, strict=True))
    ]


def _awkward(
    rng: random.Random, request: str, own: list[NewAccount], accounts: list[NewAccount]
) -> list[Json]:
    size = rng.randint(1, HUGEST) if rng.random() < HUGE_SHARE else rng.choice(SIZES)
    return [
        _payment(rng, f"{request}/{index} {rng.choice(TEXTS)}", own, accounts).to_json()
        for index in range(size)
    ]


def _payment(
    rng: random.Random, reference: str, own: list[NewAccount], accounts: list[NewAccount]
) -> Payment:
    payer = rng.choice(accounts if rng.random() < 0.02 else own)
    payee = rng.choice(accounts)
    while payee.currency != payer.currency and rng.random() < 0.99:
        payee = rng.choice(accounts)
    payee_id = "no such account" if rng.random() < 0.01 else payee.id
    amount = rng.randint(1, LARGEST if payer.currency == "XAU" else 3_000)
    return Payment(payer.id, payee_id, amount, payer.currency, reference)


AWKWARD = Workload("g", sum(SIZES) / len(SIZES) + HUGE_SHARE * HUGEST / 2, _awkward)
BULK = Workload("b", (1 + LARGEST_BULK) / 2, _bulk)
