"""A bank's client for Kedge."""

from kedge.client import Channel, Client
from kedge.errors import (
    Halted,
    HistoryLost,
    KedgeError,
    OutcomeUnknown,
    Refused,
    SequenceConflict,
    Unavailable,
)
from kedge.model import (
    Account,
    AccountChange,
    Movement,
    NewAccount,
    Outcome,
    Page,
    Payment,
    Statement,
)

__all__ = [
    "Account",
    "AccountChange",
    "Channel",
    "Client",
    "Halted",
    "HistoryLost",
    "KedgeError",
    "Movement",
    "NewAccount",
    "Outcome",
    "OutcomeUnknown",
    "Page",
    "Payment",
    "Refused",
    "SequenceConflict",
    "Statement",
    "Unavailable",
]
