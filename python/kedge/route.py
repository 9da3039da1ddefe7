"""Which node to call. Nodes are checked side by side, so that a dark address delays nothing.

The roster's replicas and the spares are tried only once none of the given nodes will do, or a
successor is known.
"""

import queue
import random
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from kedge import liveness, lookout, threads
from kedge.check import Caller, Check, Disqualified
from kedge.pacing import FIRST_PAUSE, USUAL_PAUSE, Word, process
from kedge.transport import Answered, Broken, Link, NotSent, Response, address
from kedge.trust.folder import Withheld

POLL = 0.01
HEAD_START = 0.05
SILENT = 0.25
"""A node that has taken this long is not waited for, though its answer is still welcome."""
DARK = 2.0
"""After this long it no longer holds up the verdict that no node passes."""
PIN_GAP = 1.0
MOVE_MONEY = ("/v1/payments", "/v1/decisions")
"""These wait for every proof, and for files that can be written. A read or a stop must not."""
GRAVEST_FIRST = [
    "loss_accepted",
    "disks_attested",
    "succession_invalid",
    "history_diverged",
    "history_unread",
]


def is_write(path: str, body: bytes | None) -> bool:
    """Whether a mirror may never answer. A look-up by id has a body, but changes nothing."""
    return body is not None and path != "/v1/payments/lookup"


@dataclass
class Node:
    check: Check
    word: Word
    is_checking: bool = False
    reported: threading.Event = field(default_factory=threading.Event)
    """Whether its last check has put its outcome in the queue, or will never run."""
    asked_at: float = 0
    silent_since: float | None = None
    """When the first of the checks began that it has not answered."""
    failure: Exception | None = None
    failed_at: float = 0
    """When the question was asked that failed."""
    pause: float = FIRST_PAUSE
    due_at: float = 0
    ready: Link | None = None

    def silence(self, now: float) -> float:
        return 0 if self.silent_since is None else now - self.silent_since

    def is_silent(self, now: float, length: float = SILENT) -> bool:
        """To this client, or to any other in the process."""
        return max(self.silence(now), self.word.silence(now)) >= length

    def is_due(self, now: float) -> bool:
        return self.due_at <= now and not self.is_checking

    def takes_turn(self, now: float) -> bool:
        """Whether a client that has no connection is to check it again now."""
        return self.is_due(now) and (self.word.has_passed() or self.word.take_turn(self))

    def fail(self, failure: Exception, asked_at: float) -> None:
        self.failure, self.failed_at = failure, asked_at
        self.due_at = process.after(self.pause)
        self.pause = min(2 * self.pause, USUAL_PAUSE)


class Route:
    def __init__(self, urls: Sequence[str], caller: Caller, trusts_mirrors: bool) -> None:
        for url in urls:
            address(url)
        self._given, self._caller, self._trust = list(urls), caller, caller.trust
        self._trusts_mirrors = trusts_mirrors
        self._pinned = (-1, -1), 0.0  # The versions that were last asked for, and when.
        self._heard_of = self._awaited = ""  # Two identities; see `_take_news`.
        self.after_fork()

    def after_fork(self) -> None:
        """Forgets every connection. One that two processes read gives each the other's replies."""
        self._open: Link | None = None
        self._nodes: dict[str, Node] = {}
        self._checked: queue.SimpleQueue[tuple[Node, Link | Exception]] = queue.SimpleQueue()
        self._lookout = lookout.Lookout(self._caller)
        self._caller.pulses.asked_since.clear()
        self._trust.folder.after_fork()

    @process.waiting()
    def connect(self, began: float, deadline: float) -> Link | None:
        """A checked connection for a call that `began` then. None once no node has passed since,
        and either `deadline` has come or waiting is no use."""
        link = self._open
        self._lookout.look(lookout.CALM)
        if link and link.is_open and link.era == self._trust.folder.era:
            return link
        self._drop_open()
        self._collect(0)
        while True:
            self._take_news()
            now, nodes = time.monotonic(), self._known()
            if link := self._take_ready(began, deadline):
                self._open = link
                return link
            for node in nodes:
                if now >= deadline and node.failed_at < began and self._is_stuck(node):
                    node.fail(NotSent(f"{node.check.url} did not answer"), now)
            unheard = [node for node in nodes if node.failed_at < began]
            if self._is_settled(began, unheard, now >= deadline):
                return None
            given = [self._nodes[url] for url in self._given]
            hopeful = [node for node in given if node.failed_at < began and not node.is_silent(now)]
            if self._trust.successor():
                hopeful = []
            is_early = now - began < HEAD_START and len(unheard) == len(nodes)
            # A replica proves one bank's checkpoints in turn, so its threads must not all pick one.
            random.shuffle(nodes)
            nodes.sort(key=lambda node: not node.word.has_passed())
            for node in hopeful[:1] if is_early and hopeful else given if hopeful else nodes:
                if now < deadline and self._can_wait(node, now):
                    continue
                if node.failed_at < began or (now < deadline and node.takes_turn(now)):
                    self._check(node)
            if not hopeful:
                self._lookout.look(lookout.TROUBLED)
            self._collect(process.poll_gap(POLL))

    @process.waiting()
    def send(
        self,
        on: Link,
        path: str,
        body: bytes | None,
        hold: float,
        claims: bool,
        headers: dict[str, str] | None = None,
        stays: float = 0,
    ) -> Response:
        """With `claims` the node is also told of the newest checkpoint. Until `stays` it is not
        left for another."""
        writes = is_write(path, body)
        if not (on.is_replica or writes or self._trusts_mirrors):
            raise NotSent(
                f"{on.url} is no replica. Nothing proves what a mirror says, so one is read only "
                "with trust_mirrors=True"
            )
        if on.unread is not None and path in MOVE_MONEY:
            raise self._nodes[on.url].check.unread(on.unread)
        if path in MOVE_MONEY and (why := self._trust.folder.why_unstored()):
            raise NotSent(why)
        trust, sent_at = self._trust, time.monotonic()
        ticket = trust.folder.ticket(on.era)

        def is_futile() -> bool:
            """Asks the nodes whether there has been a recovery, or only this one has gone dark."""
            self._collect(0)
            self._take_news()
            now, nodes, own = time.monotonic(), self._known(), self._nodes[on.url]
            longest_silence = min(max(2 * SILENT, 2 * on.handshake_time), DARK)
            is_dark = own.word.silence(now) > longest_silence and now > max(on.excused_until, stays)
            others = (node.word.has_passed() for node in nodes if node is not own)
            if on.era != trust.folder.era or (is_dark and any(others)):
                return True
            if not own.word.has_passed(now - SILENT):
                for node in nodes:
                    if node.is_due(now) and node.word.take_turn(node):
                        self._check(node)
                self._lookout.look(lookout.TROUBLED)
            return False

        watch = is_futile if trust.newest().names_roster else None
        response = on.send(path, body, hold, watch, trust.claim() if claims else None, headers)
        if not writes and not on.is_replica:
            self._caller.admit_again(on)
        if response.status != 200:
            # A thief of a mirror's key could say `sequence_conflict` of a payment that has settled.
            if writes and not on.is_replica and response.code != "read_only":
                kind = Broken if response.leaves_doubt else NotSent
                raise kind(f"{on.url} is no listed replica: HTTP status {response.status}")
            # A refusal has no checkpoint. A mirror that has gone on with a rolled-back history
            # would say that a payment does not exist, on a connection that was checked before.
            if response.status in (400, 404, 409) and not on.is_replica:
                self._caller.prove_again(on)
            return response
        # A thief has a mirror's key, and its certificate outlasts its revocation. A bank turns to
        # it while the replicas are down. It says "settled", and no ledger ever saw the payment.
        if writes and not on.is_replica:
            raise Broken(f"{on.url} acknowledged a write, but no roster lists it as a replica")
        is_due = response.versions != self._pinned[0] or sent_at > self._pinned[1] + PIN_GAP
        if watch and is_due and trust.lacks(response.versions):
            self._pinned = response.versions, sent_at
            self._caller.learn_from(on)
        checkpoint = response.checkpoint
        if not on.is_replica:
            checkpoint = self._caller.signed_checkpoint(on, response)
            if response.checkpoint not in (None, trust.folder.own):
                self._caller.prove_again(on)
        try:
            trust.folder.deliver(ticket, checkpoint, on.is_replica)
        except Withheld:
            raise Broken(f"{on.url} answered under an identity that has ended") from None
        if path in MOVE_MONEY and (why := trust.folder.why_unstored()):
            raise Broken(why)
        self._nodes[on.url].pause = FIRST_PAUSE
        self._nodes[on.url].word.passed()
        return response

    def leave(self, url: str, failure: Exception) -> None:
        """Turns away from a node that could not serve a call."""
        self._given.sort(key=lambda given: given == url)
        self._nodes[url].fail(failure, time.monotonic())
        self._drop_open()

    def failures(self, began: float) -> list[Exception]:
        """What the nodes have said since then, the gravest first."""

        def rank(failure: Exception) -> tuple[int, ...]:
            if isinstance(failure, Disqualified):
                return 0 if failure.is_credible else 2, GRAVEST_FIRST.index(failure.halted.code)
            if isinstance(failure, Answered):
                return (1,) if failure.response.is_definite else (3,)
            return (4,)

        heard = [node.failure for node in self._known() if node.failure and node.failed_at >= began]
        return sorted(heard, key=rank)

    def status(self) -> Response | None:
        """A node's status needs only its certificate, since a closed node passes no other check."""
        self._trust.held()
        for url in self._given:
            with suppress(NotSent, Broken), self._caller.connect(url, self._trust.newest()) as node:
                if (response := node.send("/v1/status")).status == 200:
                    return response
        return None

    def close(self) -> None:
        self._drop_open()
        self._collect(0)
        self._lookout.close()
        for node in self._nodes.values():
            ready, node.ready = node.ready, None
            if ready:
                ready.close()
            if not node.is_checking:
                node.check.close()

    def _drop_open(self) -> None:
        link, self._open = self._open, None
        if link:
            link.close()

    def _take_news(self) -> None:
        """Another client may have followed a recovery, or a keeper have told of one."""
        if self._heard_of != process.identity:
            self._heard_of = process.identity
            if self._heard_of != self._trust.folder.state.identity:
                self._trust.folder.refresh()
        if (successor := self._trust.successor()) and self._awaited != successor.certificate:
            self._awaited = successor.certificate
            process.hurry()
            for node in self._nodes.values():
                node.due_at = 0

    def _known(self) -> list[Node]:
        listed = [node["url"] for nodes in self._trust.listed().values() for node in nodes]
        urls = dict.fromkeys(self._given + listed)
        for url in urls.keys() - self._nodes.keys():
            self._nodes[url] = Node(Check(url, self._caller), process.words[url])
        return [self._nodes[url] for url in urls]

    def _can_wait(self, node: Node, now: float) -> bool:
        """Whether this client is about to pass elsewhere, or may leave the node to another."""
        hopes = [it for it in self._nodes.values() if it.is_checking]
        hopes = [it for it in hopes if it.word.silence(now) < SILENT]
        if any(it.word.has_passed(it.failed_at) for it in hopes):
            return True
        return node.word.is_being_checked(now) and bool(hopes or node.word.silence(now) >= SILENT)

    def _is_stuck(self, node: Node) -> bool:
        """Whether its check has outlasted `timeout`, as on a lock that a fork left held."""
        silence = self._caller.pulses.silence(node.check.url, node.asked_at)
        return node.is_checking and silence > self._caller.timeout + liveness.LONGEST_WAIT

    def _is_settled(self, began: float, unheard: list[Node], is_over: bool) -> bool:
        now, failures = time.monotonic(), self.failures(began)
        if not failures:
            return False
        is_halt = isinstance(failures[0], Disqualified)
        if not all(node.is_silent(now, DARK if is_halt else SILENT) for node in unheard):
            return False
        match failures[0]:
            case Disqualified(is_credible=True) | Answered(response=Response(is_definite=True)):
                return True
        return is_over

    def _take_ready(self, began: float, deadline: float) -> Link | None:
        """A connection that has just passed, to a node that has not failed this call if any has."""
        now = time.monotonic()
        for node in sorted(self._known(), key=lambda node: max(node.failed_at, began)):
            link, node.ready = node.ready, None
            is_fresh = node.asked_at >= began - SILENT and (
                node.failed_at < began or now < deadline
            )
            if link and link.era == self._trust.folder.era and is_fresh:
                return link
            if link:
                link.close()
        return None

    def _collect(self, wait: float) -> None:
        """Takes the outcomes of checks, waiting so long for the first. An interrupt may have
        lost one, and its node must still be checked again."""
        ended = [it for it in self._nodes.values() if it.is_checking and it.reported.is_set()]
        with suppress(queue.Empty):
            while True:
                node, outcome = self._checked.get(timeout=wait)
                node.is_checking, wait = False, 0
                if isinstance(outcome, Link):
                    node.ready, node.due_at = outcome, time.monotonic() + SILENT
                else:
                    node.fail(outcome, node.asked_at)
        for node in ended:
            node.is_checking = False

    def _check(self, node: Node) -> None:
        def check() -> None:
            if not unbegun.acquire(blocking=False):
                return
            outcome: Link | Exception
            try:
                outcome = node.check.run()
            except (NotSent, Answered, Disqualified) as failure:
                outcome = failure
            except Exception as error:  # Whatever a stranger provokes costs only that node.
                outcome = NotSent(repr(error))
            if isinstance(outcome, Link):
                node.word.passed()
                process.identity = self._trust.folder.state.identity
            else:
                node.word.failed(time.thread_time())
            if not isinstance(outcome, Answered):
                node.check.close()
            if time.monotonic() - node.asked_at < self._caller.timeout:
                node.silent_since = None
            asked_since.pop(node.check.url, None)
            node.word.open_checks.remove(now)
            checked.put((node, outcome))
            reported.set()

        if node.is_checking:
            return
        now, checked, ready, node.ready = time.monotonic(), self._checked, node.ready, None
        if ready:
            node.check.link = ready
        is_unbroken = node.silent_since and now - node.asked_at < self._caller.timeout + SILENT
        node.silent_since = node.silent_since if is_unbroken else now
        asked_since = self._caller.pulses.asked_since
        unbegun, reported = threading.Lock(), threading.Event()
        try:
            node.is_checking, node.asked_at, node.reported = True, now, reported
            asked_since[node.check.url] = node.silent_since or now
            node.word.open_checks.append(now)
            threads.start(check)
        except BaseException as error:
            # After an interrupt the thread may or may not have been started.
            if unbegun.acquire(blocking=False):
                with suppress(ValueError):
                    node.word.open_checks.remove(now)
                node.silent_since = None
                asked_since.pop(node.check.url, None)
                reported.set()
            if not isinstance(error, RuntimeError):
                raise
            checked.put((node, NotSent(f"{node.check.url} cannot be checked: {error}")))
