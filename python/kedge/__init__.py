"""A bank's client for Kedge."""

from kedge.by_id import new_id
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
    Decision,
    Hold,
    Movement,
    NewAccount,
    Outcome,
    Page,
    Payment,
    PaymentName,
    Statement,
    StatementStream,
)

__all__ = [
    "Account",
    "AccountChange",
    "Channel",
    "Client",
    "Decision",
    "Halted",
    "HistoryLost",
    "Hold",
    "KedgeError",
    "Movement",
    "NewAccount",
    "Outcome",
    "OutcomeUnknown",
    "Page",
    "Payment",
    "PaymentName",
    "Refused",
    "SequenceConflict",
    "Statement",
    "StatementStream",
    "Unavailable",
    "new_id",
]
