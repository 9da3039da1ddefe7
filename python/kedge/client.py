"""The client and its retry rules.

- A 503, or a node that cannot be reached, applied nothing: try the next node.
- A 504 or a broken connection may have applied the request: send the very same one again.
- A write is signed as an order, and again only when that has grown old or is for another scope.
- A change carries the precondition last given, so that no late attempt undoes a later change.
- A channel has one request in flight, and takes no other until that one's outcome is known.
"""

import mmap
import os
import secrets
import time
import weakref
from collections.abc import Iterator, Sequence
from dataclasses import asdict, fields
from datetime import datetime
from os import PathLike
from pathlib import Path
from typing import Literal, Self, Unpack
from urllib.parse import urlencode

from kedge.by_id import ById
from kedge.check import Caller, Disqualified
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
    Filter,
    Json,
    Movement,
    NewAccount,
    Outcome,
    Page,
    Payment,
    Statement,
    StatementStream,
)
from kedge.orders import MOST_REDATINGS, Author
from kedge.places import Places
from kedge.rejections import Rejections
from kedge.route import Route, is_write
from kedge.transport import Answered, Broken, Credentials, NotSent, Response, encode, segment
from kedge.trust import Trust
from kedge.trust.files import Files
from kedge.trust.folder import Folder

PAGE = 10_000
FEED_WAIT = 10
ACCOUNT_FIELDS = [field.name for field in fields(Account)]
# The writes that say what should hold. The others are numbered, or can undo nothing.
CONDITIONAL = ("/v1/account-changes", "/v1/directory")

_routes: weakref.WeakSet[Route] = weakref.WeakSet()


def _after_fork() -> None:
    for route in _routes:
        route.after_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)


class Client(ById):
    """Talks to whichever of `urls` answers. Use one client in each thread.

    It follows a recovery that lost nothing of what it was told, keeps the file `identity` current,
    and writes `identity.state` beside it. Otherwise it raises `Halted`. With a `state` path of its
    own, `identity` is only read. `follow="lossless"` stops at every recovery that may have lost
    anything. `sync_checkpoints` costs a sync for each reply, and lets it notice a rollback of
    its last replies after a crash of its own machine too.

    Only replicas answer it, unless `trust_mirrors`. That takes reads of balances off the replicas,
    but nothing proves what a mirror says: turn it on only for a reader that acts on nothing
    (journal/bugs/balances-from-a-lying-mirror.md).

    It signs each write with `key`, dated up to `sign_ahead` seconds ahead of this machine's clock.
    Set that only if the operators say that the ledger's time has leapt, since an intruder can keep
    such an order until its ids are forgotten (journal/decisions/signing-clients.md).

    `timeout` bounds the silence of one node, and `patience` the retries of one call, in seconds.
    """

    def __init__(
        self,
        urls: Sequence[str],
        *,
        identity: str | PathLike[str],
        certificate: str | PathLike[str],
        key: str | PathLike[str],
        timeout: float = 10.0,
        patience: float = 60.0,
        state: str | PathLike[str] | None = None,
        follow: Literal["lossless", "approved"] | None = None,
        sync_checkpoints: bool = False,
        trust_mirrors: bool = False,
        sign_ahead: int = 0,
    ) -> None:
        if not urls:
            raise ValueError("give the URL of at least one node")
        credentials = Credentials(*(Path(name).absolute() for name in (identity, certificate, key)))
        if follow not in (None, "lossless", "approved"):
            raise ValueError(f"follow is {follow!r}, but must be 'lossless' or 'approved'")
        files = Files(credentials.identity, Path(state) if state else None)
        self._trust = Trust(Folder(files, follow, sync_checkpoints))
        # A missing or unreadable file is an error now, not a retry later.
        credentials.trusting(self._trust.newest().pem)
        caller = Caller(credentials, timeout, self._trust, tuple(urls))
        self._route = Route(urls, caller, trust_mirrors)
        _routes.add(self._route)
        weakref.finalize(self, self._trust.folder.close)
        self._patience = patience
        self._places = Places()
        self._rejections = Rejections(self._trust.folder, files.state)
        self._author = Author(credentials.key, caller, int(sign_ahead))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._route.close()
        self._trust.folder.close()

    def channel(self, name: str, sequence: int | None = None) -> "Channel":
        """The channel `name`, going on after `sequence`, or after the last request applied."""
        if sequence is not None:
            return Channel(self, name, sequence)
        sequence = self.call(f"/v1/channels/{segment(name)}").json()["sequence"]
        return Channel(self, name, sequence, is_resumed=False)

    def open_accounts(self, accounts: Sequence[NewAccount]) -> list[Json]:
        """Opens accounts, as the operator. One opened by a lost attempt comes back as `exists`."""
        body = {"accounts": [asdict(account) for account in accounts]}
        return list(self.call("/v1/accounts", body).json()["results"])

    def change_accounts(self, changes: Sequence[AccountChange]) -> list[Json]:
        """Changes limits and freezes, as the operator. A lost attempt's come back `unchanged`."""
        body = {"changes": [asdict(change) for change in changes]}
        return list(self.call("/v1/account-changes", body).json()["results"])

    def account(
        self, account_id: str, *, as_of: int | None = None, at: datetime | None = None
    ) -> Account:
        """The account now, or just after the transaction `as_of`, or at a time."""
        path = _path(f"/v1/accounts/{segment(account_id)}", as_of=as_of, at=at)
        return _account(self.call(path).json())

    def statement(
        self, account_id: str, since: datetime | None = None, until: datetime | None = None
    ) -> Statement:
        """The movements from `since` to just before `until`: by default, from the start to now."""
        stream = self.stream_statement(account_id, since, until)
        return Statement(stream.opening_balance, list(stream.movements), stream.closing)

    def stream_statement(
        self, account_id: str, since: datetime | None = None, until: datetime | None = None
    ) -> StatementStream:
        """The same for a long statement, of which it holds one page at a time."""
        if since and until and since > until:
            raise ValueError("the statement would end before it begins")
        # First, since it waits for a time that is just ahead: the closing one is then no earlier.
        opening = self._opening_balance(account_id, since) if since else 0
        closing = self.account(account_id, at=until)
        settled = self.transactions(account=account_id, since=since, until=until, kinds="settled")
        return StatementStream(opening, _movements(settled, opening, closing), closing)

    def _opening_balance(self, account_id: str, since: datetime) -> int:
        try:
            return self.account(account_id, at=since).balance
        except Refused as refusal:
            if refusal.code != "not_found":
                raise
            return 0

    def accounts(self) -> Iterator[Account]:
        """Every account that the caller may read, in order of id."""
        after = ""
        while after is not None:
            listed = self.call(_path("/v1/accounts", after=after, limit=PAGE)).json()
            yield from map(_account, listed["accounts"])
            after = listed["next"]

    def page(
        self,
        start: int | None = None,
        *,
        cursor: str | None = None,
        wait: float = 0,
        reconciled: str | None = None,
        **only: Unpack[Filter],
    ) -> Page:
        """One page, from the seqno `start` or after `cursor`. An empty one takes `wait` seconds.

        It raises `HistoryLost` if what was read before has been lost in a recovery, or if `start`
        lies beyond a loss. A bank acknowledges that loss. An auditor or the operator cannot, and
        gives as `reconciled` the fingerprint of the identity under which its books were right.
        """

        def read(start: int | None, cursor: str | None) -> Json:
            place = {"from": start, "cursor": cursor, "limit": PAGE, "wait": wait or None}
            return self.call(_path("/v1/transactions", **place, **only), hold=wait).json()

        which = _path("", **only)
        known = self._places.cursor(which, start)
        try:
            page = read(start, cursor)
        except HistoryLost as lost:
            if not known or not self._trust.has_crossed(lost.epoch):
                raise
            page = read(None, known)
        if passed := self._unreconciled(page.get("losses", []), reconciled):
            if not known:
                raise _passed(passed[0]["after"], passed[0]["epoch"])
            page = read(None, known)
        self._places.note(which, cursor or known, page)
        return Page(page["transactions"], page["cursor"], page["next"] is None)

    def _unreconciled(self, losses: list[Json], identity: str | None) -> list[Json]:
        """An epoch alone would not do. A recovery goes back behind another, and gets its number."""
        recoveries = self.recoveries() if losses and identity else []
        epoch = next((each["epoch"] for each in recoveries if each["fingerprint"] == identity), 0)
        return [loss for loss in losses if loss["epoch"] > epoch]

    def transactions(
        self, start: int = 1, *, reconciled: str | None = None, **only: Unpack[Filter]
    ) -> Iterator[Json]:
        """Every transaction that the caller may read, from the seqno `start`, in ledger order."""
        page = self.page(start, reconciled=reconciled, **only)
        yield from page.transactions
        while not page.is_last:
            page = self.page(cursor=page.cursor, **only)
            yield from page.transactions

    def feed(
        self,
        start: int | None = None,
        *,
        cursor: str | None = None,
        reconciled: str | None = None,
        **only: Unpack[Filter],
    ) -> Iterator[Page]:
        """Pages for ever, each as soon as it has a transaction, or else after a few seconds."""
        while True:
            due = time.monotonic() + FEED_WAIT
            page = self.page(start, cursor=cursor, wait=FEED_WAIT, reconciled=reconciled, **only)
            yield page
            # Once `until` has passed no node holds the request, and the loop would spin.
            if only.get("until") and page.is_last and not page.transactions:
                time.sleep(max(0, due - time.monotonic()))
            start, cursor = None, page.cursor

    def transaction(self, seqno: int) -> Json:
        return self.call(f"/v1/transactions/{seqno}").json()

    def recoveries(self) -> list[Json]:
        """Every recovery of the service, oldest first."""
        return list(self.call("/v1/recoveries").json()["recoveries"])

    def acknowledge(self, epoch: int) -> None:
        """Records that this bank has undone what it read of the loss that began `epoch`."""
        self.call(f"/v1/recoveries/{epoch}/acknowledge", {})

    def stop_payments(self) -> None:
        """Has every new payment of this bank rejected, until the operators lift the stop."""
        self.call("/v1/controls/stop", {})

    def controls(self) -> Json:
        """Whether this bank is `stopped`, and its `credit_caps` by currency."""
        return self.call("/v1/controls").json()

    def day(self) -> Json:
        """The business `date`, and when it `ends`."""
        return self.call("/v1/day").json()

    def closing(self, date: str) -> Json:
        """The `positions` at the end of a business date such as "2027-01-31", and its `first` and
        `last` seqno. A bank gets only its own. It is refused as `not_found` until it has closed.
        """
        return self.call(f"/v1/days/{segment(date)}").json()

    def receipt(self, seqno: int) -> bytes:
        """A transaction with its proof, and with its author's signature if it was signed."""
        return self.call(f"/v1/transactions/{seqno}/receipt").body

    def chain(self, seqno: int) -> bytes:
        """The sidecar with which an old receipt for `seqno` verifies against today's identity."""
        return self.call(f"/v1/identity/chain?seqno={seqno}").body

    def status(self) -> Json:
        return (self._route.status() or self.call("/v1/status")).json()

    def call(self, path: str, body: Json | None = None, *, hold: float = 0) -> Response:
        """Sends one request, unchanged, until a node answers it or patience runs out.

        `hold` is how long a node has been asked to keep it before answering.
        """
        return self.send(path, encode(body), hold)

    def send(self, path: str, data: bytes | None, hold: float = 0) -> Response:
        """The same for a body that is encoded already."""
        return self._rejections.send(self, self._send, path, data, hold)

    def _send(self, path: str, data: bytes | None, hold: float) -> Response:
        began, route = time.monotonic(), self._route
        self._trust.folder.is_closed = False
        deadline = began + self._patience + hold
        in_doubt, is_repeated, stay = False, False, 0.0
        precondition = "new" if data is not None and path in CONDITIONAL else None
        order, previous, has_changed_signer, redatings = None, None, False, 0
        while node := route.connect(began, deadline):
            sent_at, signer = time.monotonic(), node.signer
            headers = {"Kedge-Precondition": precondition} if precondition else {}
            try:
                if data is not None and is_write(path, data):
                    order = self._author.order(node, path, data, order, previous)
                    headers |= order.headers if order else {}
                stays = min(sent_at + stay, deadline)
                response = route.send(node, path, data, hold, is_repeated, headers, stays)
            except (NotSent, Broken, Disqualified) as error:
                # It may only have been slow, behind buffers that hide its progress.
                stay = max(stay, 2 * (time.monotonic() - sent_at - hold))
                in_doubt |= isinstance(error, Broken)
                route.leave(node.url, error)
            else:
                if response.status == 200:
                    if node.is_replica and node.signer:
                        self._rejections.bank = node.signer.bank or ""
                    return response
                if precondition and response.code in ("precondition_needed", "overtaken"):
                    if in_doubt and response.code == "overtaken":
                        raise OutcomeUnknown(str(_refusal(response)))
                    was_asking = precondition == "new"
                    precondition = response.json()["error"]["precondition"]
                    previous = response.json()["error"].get("previous")
                    if was_asking or time.monotonic() < deadline:
                        continue
                    raise _given_up(_refusal(response), in_doubt)
                if response.status == 403 and node.signer != signer and not has_changed_signer:
                    has_changed_signer = signer is not None
                    continue
                if (
                    response.code == "order_untimely"
                    and redatings < MOST_REDATINGS
                    and self._author.follow(order, response.json()["error"].get("now"), sent_at)
                ):
                    order, redatings = None, redatings + 1
                    continue
                if response.is_definite:
                    refusal = _refusal(response)
                    if response.code == "signature_required" and self._author.why_not:
                        refusal.args = (f"{refusal}. {self._author.why_not}",)
                    # These say nothing about the earlier attempt, which may have caused them.
                    is_new = response.status in (401, 403, 405)
                    is_new |= response.code == "change_refused"
                    if in_doubt and is_write(path, data) and is_new:
                        raise OutcomeUnknown(str(refusal))
                    raise refusal
                in_doubt |= response.leaves_doubt
                route.leave(node.url, Answered(response))
                time.sleep(max(0, min(_pause_asked(response), deadline - time.monotonic())))
            is_repeated = True
        gravest = route.failures(began)[0]
        if isinstance(gravest, Disqualified) and gravest.ends:
            self._trust.remember(gravest.ends, gravest.url, gravest.halted)
        raise _given_up(gravest, in_doubt and is_write(path, data))


class Channel:
    """A numbered line of one bank's requests. `sequence` is the last number known applied."""

    def __init__(self, client: Client, name: str, sequence: int, is_resumed: bool = True) -> None:
        self.name = name
        self.sequence = sequence
        self._client = client
        # Whether an earlier run may have sent the next request, as after a crash.
        self._is_resumed = is_resumed
        self._in_doubt: tuple[Payment, ...] | None = None
        # Memory that forked processes share, with a mark of the channel's last use by any of them.
        self._last_use, self._own_use = mmap.mmap(-1, 8), bytes(8)

    def pay(self, payments: Sequence[Payment]) -> list[Outcome]:
        """Applies `payments` exactly once, and returns their outcomes in order.

        After `OutcomeUnknown`, call it again with the same payments: no others are taken.
        """
        request = tuple(payments)
        earlier = self._in_doubt
        if earlier not in (None, request):
            raise OutcomeUnknown(f"the last request on {self.name!r} is in doubt; send it again")
        body = {
            "channel": self.name,
            "sequence": self.sequence + 1,
            "payments": [payment.to_json() for payment in request],
        }
        data = encode(body)
        self._check_not_shared(KedgeError)
        self._last_use[:] = self._own_use = secrets.token_bytes(8)
        self._in_doubt = request  # Stays set if the call is interrupted.
        try:
            answer = self._client.send("/v1/payments", data).json()
        except Unavailable as error:
            if earlier is not None or self._is_resumed:
                raise OutcomeUnknown(str(error)) from error
            self._in_doubt = None
            raise
        except Refused:
            self._in_doubt = earlier
            raise
        except Halted as halted:
            halted.in_doubt |= earlier is not None or self._is_resumed
            self._in_doubt = request if halted.in_doubt else None
            raise
        self._check_not_shared(OutcomeUnknown)
        results = answer["results"]
        is_its_own = all(
            answer.get(name, body[name]) == body[name] for name in ("channel", "sequence")
        )
        if not is_its_own or len(results) != len(request):
            raise OutcomeUnknown("the answer is to another request; send this one again")
        outcomes = [Outcome.from_json(result) for result in results]
        # A caller that is interrupted repeats the request, so the doubt must last until it has the
        # outcomes. Nothing is called from here on, and so no signal's handler runs.
        self._in_doubt, self._is_resumed, self.sequence = None, False, self.sequence + 1
        return outcomes

    def _check_not_shared(self, kind: type[KedgeError]) -> None:
        """Two processes give equal payments one number. Both hear `settled`, and one is paid."""
        if self._last_use[:] != self._own_use:
            raise kind(
                f"another process has used {self.name!r} since a fork; give each its own channel"
            )


def _movements(settled: Iterator[Json], balance: int, closing: Account) -> Iterator[Movement]:
    for each in settled:
        if each["seqno"] > closing.as_of:
            break
        other, sign = ("to", -1) if each["from"] == closing.id else ("from", 1)
        amount = sign * each["amount"]
        balance += amount
        yield Movement(each["seqno"], each["time"], each[other], amount, balance, each["reference"])
    if balance != closing.balance:
        raise KedgeError("the movements do not lead to the closing balance; ask again")


def _account(found: Json) -> Account:
    return Account(**{name: found[name] for name in ACCOUNT_FIELDS if name in found})


def _path(path: str, **parameters: object) -> str:
    given = {
        name: value.isoformat() if isinstance(value, datetime) else value
        for name, value in parameters.items()
        if value is not None
    }
    return f"{path}?{urlencode(given)}"


def _refusal(response: Response) -> Refused:
    try:
        error = response.json()["error"]
        if error["code"] == "sequence_conflict":
            return SequenceConflict(error["message"], error["expected"])
        if error["code"] == "history_lost":
            return HistoryLost(error["message"], error["after"], error["epoch"])
        return Refused(response.status, error["code"], error["message"])
    except (ValueError, KeyError, TypeError):
        return Refused(response.status, f"http_{response.status}", repr(response.body[:200]))


def _passed(after: int, epoch: int) -> HistoryLost:
    message = (
        f"the recovery into epoch {epoch} lost what came after seqno {after}. Undo what you read "
        f"of that and read from {after + 1}, or else give that recovery's fingerprint as reconciled"
    )
    return HistoryLost(message, after, epoch)


def _given_up(gravest: Exception, in_doubt: bool) -> KedgeError:
    if isinstance(gravest, Disqualified):
        gravest.halted.in_doubt = in_doubt
        return gravest.halted
    if isinstance(gravest, Answered):
        refusal = _refusal(gravest.response)
        if gravest.response.is_definite and not in_doubt:
            return refusal
        gravest = refusal
    return OutcomeUnknown(str(gravest)) if in_doubt else Unavailable(str(gravest))


def _pause_asked(response: Response) -> float:
    """Only overload is waited out in full: a closed service may open at any moment."""
    asked = response.retry_after or ""
    return float(asked) if asked.isdecimal() and response.code == "overloaded" else 0.0
