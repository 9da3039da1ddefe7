"""The values that a bank sends and gets. Amounts are integers in minor units."""

from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal, TypedDict

Json = dict[str, Any]
Checkpoint = tuple[int, str]
"""A committed size, and the root in hex."""


@dataclass(frozen=True)
class Payment:
    """An order to move `amount` from the account `payer` to the account `payee`."""

    payer: str
    payee: str
    amount: int
    currency: str
    reference: str = ""

    def to_json(self) -> Json:
        return {
            "from": self.payer,
            "to": self.payee,
            "amount": self.amount,
            "currency": self.currency,
            "reference": self.reference,
        }


@dataclass(frozen=True)
class Outcome:
    """A payment's place in the ledger, and why it was rejected if it was."""

    seqno: int
    status: str
    reason: str | None = None
    time: str | None = None
    """When it was recorded, in RFC 3339 and UTC; `None` in format 1."""

    @property
    def settled(self) -> bool:
        return self.status == "settled"


@dataclass(frozen=True)
class NewAccount:
    """An account for the operator to open."""

    id: str
    bank: str
    currency: str
    credit_limit: int = 0


@dataclass(frozen=True)
class Account:
    """An account as it stood at the committed seqno `as_of`."""

    id: str
    bank: str
    currency: str
    credit_limit: int
    balance: int
    as_of: int
    frozen: bool = False


@dataclass(frozen=True)
class AccountChange:
    """A change for the operator to make to an account. What is `None` stays as it is."""

    id: str
    credit_limit: int | None = None
    frozen: bool | None = None


@dataclass(frozen=True)
class Page:
    """Transactions in ledger order. Store `cursor` together with what you made of them."""

    transactions: list[Json]
    cursor: str
    is_last: bool


class Filter(TypedDict, total=False):
    """Which transactions a page holds. A time needs its zone, and `until` is exclusive."""

    account: str
    since: datetime | None
    until: datetime | None
    reference: str
    kinds: Literal["payments", "settled", "all"]


@dataclass(frozen=True)
class Movement:
    """A settled payment as one account sees it: `amount` is negative if that account paid."""

    seqno: int
    time: str | None
    counterparty: str
    amount: int
    balance: int
    reference: str


@dataclass(frozen=True)
class Statement:
    """An account's movements, which lead from `opening_balance` to `closing.balance`."""

    opening_balance: int
    movements: list[Movement]
    closing: Account
