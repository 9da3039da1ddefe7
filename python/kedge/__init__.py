"""A bank's client for Kedge. It needs only the standard library."""

from kedge.client import Channel, Client
from kedge.errors import (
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
