"""The values that a bank sends and gets. Amounts are integers in minor units."""

import base64
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal, TypedDict

Json = dict[str, Any]
Checkpoint = tuple[int, str]
"""A committed size, and the root in hex."""
Scope = tuple[bytes, bytes | None, bool]
"""Which copy of a ledger an order is for: its id, its newest import, and whether it is a drill."""


@dataclass(frozen=True)
class Hold:
    """Sets a payment's amount aside for `ms` milliseconds, until the bank `decider` decides."""

    ms: int
    decider: str | None = None
    """The default is the payee's bank."""


@dataclass(frozen=True)
class PaymentName:
    """Any bank's payment: the bank that sent it, and its id there."""

    bank: str
    id: str


@dataclass(frozen=True)
class Decision:
    """Confirms or refuses the hold that `bank` sent with that `id`."""

    bank: str
    id: str
    confirm: bool
    was_settled: bool = False
    """It was answered `settled` before an accepted loss, and settles again even if overdue."""


@dataclass(frozen=True)
class Payment:
    """An order to move `amount` from the account `payer` to the account `payee`."""

    payer: str
    payee: str
    amount: int
    currency: str
    reference: str = ""
    id: str | None = None
    """The bank's name for it, of 1 to 64 bytes. However often it is sent, an id pays once."""
    hold: Hold | None = None
    not_after: datetime | None = None
    """It is rejected if it reaches the ledger later. A time needs its zone."""
    returns: PaymentName | None = None
    """The settled payment that it gives back."""
    attachment: bytes | None = None
    """Up to 8 KiB, for both banks."""

    def to_json(self) -> Json:
        attached = None if self.attachment is None else base64.b64encode(self.attachment).decode()
        optional = {
            "id": self.id,
            "hold": self.hold and dict(vars(self.hold)),
            "not_after": self.not_after and self.not_after.isoformat(),
            "returns": self.returns and dict(vars(self.returns)),
            "attachment": attached,
        }
        return {
            "from": self.payer,
            "to": self.payee,
            "amount": self.amount,
            "currency": self.currency,
            "reference": self.reference,
        } | {name: value for name, value in optional.items() if value is not None}


@dataclass(frozen=True)
class Outcome:
    """A payment's place in the ledger, and why it was rejected if it was."""

    seqno: int
    """0 if it was refused, and so has no place."""
    status: str
    """`settled` or `rejected`; for a payment with an id, also `refused` or `cancelled`; for a hold,
    also `held`, `released` or `expired`."""
    reason: str | None = None
    time: str | None = None
    """When it was recorded, in RFC 3339 and UTC; `None` in format 1."""
    id: str | None = None
    repeated: bool = False
    """Whether the id was used already, perhaps by an earlier attempt of the same call."""
    expires: str | None = None
    """While it is `held`: the time from which it can no longer be confirmed."""

    @staticmethod
    def from_json(result: Json) -> "Outcome":
        return Outcome(
            result.get("seqno", 0),
            result["status"],
            result.get("reason"),
            result.get("time"),
            result.get("id"),
            result.get("repeated", False),
            result.get("expires"),
        )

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
    held: int | None = None
    """What its open holds have set aside. `None` for an account as it stood in the past."""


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
    id: str
    kinds: Literal["payments", "settled", "holds", "changes", "all"]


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


@dataclass(frozen=True)
class StatementStream:
    """A statement whose movements are fetched as they are read.

    They end with `KedgeError` unless they lead to `closing.balance`, so act on none before the end.
    """

    opening_balance: int
    movements: Iterator[Movement]
    closing: Account
