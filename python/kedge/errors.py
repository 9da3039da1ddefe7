"""What can go wrong, sorted by what the caller may conclude about its money."""

from kedge.model import Json, Payment


class KedgeError(Exception):
    """The base of every error that the client raises."""

    payments: tuple[Payment, ...] = ()
    """From `Client.pay`: its payments, each with its id, to send again."""


class Refused(KedgeError):
    """The service refused the request, and would refuse it again."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.status = status
        self.code = code


class SequenceConflict(Refused):
    """The channel stands at another number, so something else has used it."""

    def __init__(self, message: str, expected: int) -> None:
        super().__init__(409, "sequence_conflict", message)
        self.expected = expected


class HistoryLost(Refused):
    """A recovery lost what this reader had read beyond the seqno `after`, and began `epoch`."""

    def __init__(self, message: str, after: int, epoch: int) -> None:
        super().__init__(409, "history_lost", message)
        self.after = after
        self.epoch = epoch


class Unavailable(KedgeError):
    """No node took the request in time. It was not applied and never will be."""


class OutcomeUnknown(KedgeError):
    """The request may have been applied. Only sending the same one again settles it."""


class Halted(KedgeError):
    """The service has changed in a way that only a person may accept.

    `code` is `loss_accepted`, `disks_attested`, `succession_invalid`, `history_diverged`, or
    `history_unread`, which also ends if the service gets the missing segment back.
    `claimed` is the fingerprint that a node says is now the service's, which nothing shows.
    `loss` has the `epoch` and `after` of what that node admits, if it admits a loss.
    `after`, here and there, is the seqno to reconcile from, if something may be lost.
    `in_doubt` says whether an earlier attempt at this request may have been applied.
    """

    def __init__(
        self, code: str, message: str, claimed: str | None, loss: Json | None = None
    ) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.claimed = claimed
        self.loss = loss
        self.after: int | None = loss.get("after") if loss else None
        self.in_doubt = False
        self.is_drill = False
