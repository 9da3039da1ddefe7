"""A bank's client for Kedge. It needs only the standard library."""

from kedge.client import Channel, Client
from kedge.errors import KedgeError, OutcomeUnknown, Refused, SequenceConflict, Unavailable
from kedge.model import Account, NewAccount, Outcome, Payment

__all__ = [
    "Account",
    "Channel",
    "Client",
    "KedgeError",
    "NewAccount",
    "Outcome",
    "OutcomeUnknown",
    "Payment",
    "Refused",
    "SequenceConflict",
    "Unavailable",
]
