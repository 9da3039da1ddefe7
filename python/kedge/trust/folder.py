"""What this process believes, kept in step with the files that it shares with others.

- A reply is delivered only once its checkpoint is stored, under the folder's lock, and only if no
  other process has moved on.
- A checkpoint is dropped only by proof, or by a person's decision.
- A client goes past a possible loss only on its own memory. Files can object, but not vouch.
- Memory is right even if the files cannot be written, but then no money is moved.

The folder's lock is taken before `lock`.
"""

import logging
import os
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from kedge.model import Checkpoint, Json
from kedge.trust import past
from kedge.trust.files import LOCK_TIMEOUT, Files, sync
from kedge.trust.record import Record
from kedge.trust.state import State, newest

FLUSH_GAP = 0.25
"""How long a checkpoint that is not synced may take to reach the disk."""

_unflushed: set[Path] = set()
"""The records that some client in this process is about to sync."""
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_unflushed.clear)


class Withheld(Exception):
    """The service has moved on, so the request is sent again."""


@dataclass(frozen=True)
class Ticket:
    """What was believed when a request was sent."""

    era: int
    identity: str
    decisions: int

    def is_for(self, other: "Ticket") -> bool:
        return (self.identity, self.decisions) == (other.identity, other.decisions)


class Folder:
    """`era` changes whenever connections that were checked must be checked again. `own` is the
    newest checkpoint that this process was given: another may have seen another history.
    `is_answered` says that a replica gave it one, which covers all that was told before."""

    def __init__(self, files: Files, follow: str | None, is_synced: bool) -> None:
        self.files, self._is_synced = files, is_synced
        self._in_file = files.read_certificate()
        self._stored = files.read_state() if self._can_verify else None
        identity, crossed, published, _ = self._in_file
        new = State(identity.fingerprint, crossed=crossed, published=published)
        state = (self._stored or new).meeting(self._in_file)
        self.state = replace(state, follow=follow or state.follow)
        self.unaccepted = files.unaccepted(state)
        # The bank's choice, until the state's file has it. Another's older one must not win.
        self._choice = follow
        self._record: Record | None = None
        self._unstored: OSError | None = None
        self.era = 0
        self.own: Checkpoint | None = None
        self.recorded: Checkpoint | None = None
        self.is_answered = self._has_crossed = self._is_lock_stuck = False
        self.is_closed = self._has_begun = self._has_warned = False
        self.after_fork()
        # Others in the folder must not follow what this client would not, even before it calls.
        if follow:
            self.refresh()

    def after_fork(self) -> None:
        self.lock = threading.RLock()

    def ticket(self, era: int) -> Ticket:
        with self.lock:
            return Ticket(era, self.state.identity, self.state.decisions)

    def stop(self) -> Json | None:
        """Why no node passes under the identity that is held.

        A clerk is told of a payment that cannot be stored, and a recovery loses it. A gateway
        follows, having lost nothing. The clerk's next run would find the new identity, and pay on.
        """
        crossed = self._in_file.crossed
        if self._can_verify:
            unaccepted = self.unaccepted or (None if self._has_crossed else self.state.crossed)
            crossed = unaccepted and unaccepted | {"claimed": self.state.identity}
        why = "another program has followed it, which shows nothing of what this one was told"
        return self.state.halted or (crossed and crossed | {"why": why})

    @contextmanager
    def updating(self) -> Iterator[bool]:
        """Reads the files before the block, and writes them after it. Gives False if another
        process keeps their lock."""
        with ExitStack() as locks:
            is_locked, is_free = False, True
            if self._can_verify:
                try:
                    locks.enter_context(self.files.locked())
                    is_locked = True
                except OSError as error:
                    is_free = not isinstance(error, BlockingIOError)
            with self.lock:
                self._reread()
                yield is_free
                if is_locked and not self.is_closed:
                    self._save()

    def refresh(self) -> None:
        """Takes the folder's lock only to write. In an outage every client checks every node many
        times a second, and replies need that lock."""
        with self.lock:
            self._reread()
            is_written = self.state == self._stored and not self._is_certificate_due()
            if is_written and self._record == Record.under(self.state, self._record):
                self._has_begun, self._choice = True, None
                return
        with self.updating():
            pass

    def change_to(self, state: State) -> None:
        was_stopped = self.stop()
        before, self.state = self.state, state
        self.unaccepted = self.files.unaccepted(state)
        if state.decisions != before.decisions:
            self.own, self.recorded, self.is_answered = None, None, False
        if state.crossed != before.crossed:
            self._has_crossed = self.is_answered and state.follow != "lossless"
        has_moved = (state.identity, state.decisions) != (before.identity, before.decisions)
        self.era += has_moved or bool(self.stop() and not was_stopped)

    def deliver(self, ticket: Ticket, checkpoint: Checkpoint | None, is_replica: bool) -> None:
        """Returns once a reply with this checkpoint may be delivered, or raises `Withheld`."""
        is_new = newest(self.own, checkpoint) != self.own
        if checkpoint and is_new and self._can_verify and not self._store(ticket, checkpoint):
            self.refresh()
            raise Withheld
        with self.lock:
            if ticket.era != self.era:
                raise Withheld
            self.own = newest(self.own, checkpoint)
            self.is_answered |= is_replica and bool(checkpoint)

    def why_unstored(self) -> str | None:
        """Why the files still lack the newest checkpoint that this client was given, if they do.

        A clerk who may only read the folder is told `settled`, and every disk is rolled back. His
        next run knows nothing of that payment, and pays on.
        """
        if self._unstored:
            self.refresh()
            with self.lock:
                ticket, own = self.ticket(self.era), self.own
            if own:
                self._store(ticket, own)
        if not (why := self._unstored):
            return None
        return (
            f"cannot store a checkpoint beside {self.files.state}, so the loss of a payment could "
            f"go unnoticed: {why}. Make that folder writable, or give the client a `state` path"
        )

    def replacing(self, state: State) -> State:
        """Has the certificate replaced by that of `state`."""
        in_file = self._in_file.identity.fingerprint
        return state if in_file == state.identity else replace(state, replaces=in_file)

    def handed(self) -> str | None:
        """The identity in the certificate's file, if it has yet to be followed to, or accepted."""
        in_file = self._in_file.identity.fingerprint
        return None if self._is_left() or in_file == self.state.supplied else in_file

    def close(self) -> None:
        """Puts the newest checkpoint in the state, which outlasts a crash of the machine. Threads
        that are still running then make no file."""
        if self.own and not self.is_closed:
            with self.updating():
                self.state = replace(self.state, checkpoint=newest(self.state.checkpoint, self.own))
        with self.lock:
            self.is_closed = True

    @property
    def _can_verify(self) -> bool:
        return self._in_file.identity.can_verify

    def _store(self, ticket: Ticket, checkpoint: Checkpoint) -> bool:
        """False if the service has moved on.

        A process that was paused with the lock stops no payment, so the record is written even
        without it. If it cannot be written at all, only this client knows what it was told.
        """
        with ExitStack() as locks:
            timeout, self._is_lock_stuck = 0 if self._is_lock_stuck else LOCK_TIMEOUT, False
            try:
                locks.enter_context(self.files.locked(timeout))
            except OSError:
                self._is_lock_stuck = True
            with self.lock:
                found = Record.read(self.files.record)
                if ticket.era != self.era or (
                    self._has_begun and found and found.is_beyond(self.state)
                ):
                    return False
                record = Record.under(self.state, found)
                self.recorded = newest(record.checkpoint, checkpoint)
                if self.is_closed:
                    return True
                try:
                    self._write_record(record, checkpoint)
                    self._unstored = None
                except OSError as error:
                    self._unstored = error.with_traceback(None)
                    self._warn(error)
        self._flush_soon()
        return True

    def _write_record(self, left: Record, checkpoint: Checkpoint) -> None:
        # On a full disk the record may be the only place that has an unproved checkpoint.
        if not self.state.unproved <= (self._stored.unproved if self._stored else frozenset()):
            raise OSError("the state is out of date")
        replace(left, checkpoint=self.recorded).write(self.files.record, self._is_synced)
        with suppress(OSError):
            past.note(self.files.past, left.checkpoint, checkpoint)
        # A record with no state beside it is taken for one that a person has given up.
        if not self._stored:
            self.files.state.stat()

    def _flush_soon(self) -> None:
        """Syncs the record in the background, so that a rollback is noticed even after a crash."""

        def flush() -> None:
            _unflushed.discard(self.files.record)
            try:
                sync(self.files.record)
            except OSError as error:
                if not self.is_closed:
                    self._warn(error)

        if self.files.record not in _unflushed:
            _unflushed.add(self.files.record)
            timer = threading.Timer(FLUSH_GAP, flush)
            timer.daemon = True
            try:
                timer.start()
            except RuntimeError:  # The interpreter is exiting, or no thread can be had now.
                _unflushed.discard(self.files.record)

    def _reread(self) -> None:
        """A certificate that cannot be used, as while it is being copied, changes nothing."""
        state, in_file = self.state, self._in_file
        with suppress(OSError, ValueError):
            in_file = self.files.read_certificate()
        stored = self.files.read_state() if in_file.identity.can_verify else None
        if stored and stored != self._stored:
            state = state.merging(stored.meeting(in_file), self._stored)
        if in_file != self._in_file:
            state = state.meeting(in_file)
        self.change_to(replace(state, follow=self._choice or state.follow))
        has_changed = in_file != self._in_file
        self._in_file, self._stored, self._record = in_file, stored, None
        self.era += bool(has_changed and self.handed())
        # Otherwise a person has deleted the state, to make the client forget.
        if self._can_verify and (self._has_begun or os.access(self.files.state, os.F_OK)):
            self._record = Record.read(self.files.record)
        if self._record:
            self.recorded = Record.under(self.state, self._record).checkpoint

    def _is_certificate_due(self) -> bool:
        """Past a possible loss the file is left as it is. A bank's own stack may read it, and have
        been told of a payment that was lost."""
        is_written = self._in_file[:2] == (self.state.anchor, None)
        return self._is_left() and not (is_written or self.files.is_apart or self.state.crossed)

    def _is_left(self) -> bool:
        """A certificate that was never held may be the only copy of the next."""
        found = self._in_file.identity.fingerprint
        return self.state.has_held(found) or found == self.state.replaces

    def _save(self) -> None:
        """A failure deletes nothing."""
        anchor, record = self.state.anchor, Record.under(self.state, self._record)
        if anchor != self._in_file.identity and self._is_left():
            self.state = replace(self.state, replaces=self._in_file.identity.fingerprint)
        try:
            if record != self._record:
                record.write(self.files.record)
            self._has_begun = True
        except OSError as error:
            self._warn(error)
        try:
            if self.state != self._stored:
                self.files.write_state(self.state)
            self._stored, self._choice = self.state, None
            if self._is_certificate_due():
                self.files.write_certificate(anchor.pem)
                self._in_file = self._in_file._replace(identity=anchor, crossed=None)
        except OSError as error:
            self._warn(error)

    def _warn(self, error: OSError) -> None:
        if not self._has_warned:
            warning = "cannot write %s or its certificate, so what is learnt may be lost: %s"
            logging.getLogger("kedge").warning(warning, self.files.state, error)
        self._has_warned = True
