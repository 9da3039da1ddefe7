"""What this process believes, kept in step with the files that it shares with others.

- A reply is delivered only once its checkpoint is stored, under the folder's lock, and only if no
  other process has moved on.
- A checkpoint is dropped only for a later one, or by a person's decision.
- Memory is right even if the files cannot be written.

The folder's lock is taken before `lock`.
"""

import logging
import os
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from kedge.identity import Identity, identity_in
from kedge.model import Checkpoint, Json
from kedge.trust.files import Files, sync
from kedge.trust.record import Record, RecordFile, is_read_only, new_doubt, remove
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
    doubt: int | None

    def is_for(self, other: "Record | Ticket") -> bool:
        return (self.identity, self.decisions) == (other.identity, other.decisions)

    def noted(self, checkpoint: Checkpoint, record: Record) -> Record:
        doubt = None if record.doubt == self.doubt else record.doubt
        return replace(record, checkpoint=newest(record.checkpoint, checkpoint), doubt=doubt)


class Folder:
    """`era` changes whenever connections that were checked must be checked again. `own` is the
    newest checkpoint that this process was given: another may have seen another history."""

    def __init__(self, files: Files, follow: str | None, is_synced: bool) -> None:
        self.files, self._is_synced = files, is_synced
        self._in_file = files.read_certificate()
        self._stored = files.read_state() if self._in_file.can_verify else None
        new = State(self._in_file.fingerprint, crossed=self._crossed_beside(self._in_file))
        state = (self._stored or new).meeting(self._in_file, files.read_beside)
        self.state = replace(state, follow=follow or state.follow)
        # The bank's choice, until the state's file has it. Another's older one must not win.
        self._choice = follow
        self._knew_at_crossing = False
        self.record = Record(state.identity, state.decisions)
        self.era = 0
        self.own: Checkpoint | None = None
        self.is_closed = self.is_recording = self._has_begun = self._has_warned = False
        self.after_fork()
        # Others in the folder must not follow what this client would not, even before it calls.
        if follow:
            self.refresh()

    def after_fork(self) -> None:
        self.lock = threading.RLock()

    def ticket(self, era: int) -> Ticket:
        with self.lock:
            return Ticket(era, self.state.identity, self.state.decisions, self.record.doubt)

    def unproved_crossing(self) -> Json | None:
        """A possible loss that others have followed, by a record that may lack this one's replies.

        A user who may only read the folder is told of a payment, and a recovery loses it. Another
        program follows. The first would find the new identity, and pay on.
        """
        if not self._in_file.can_verify:
            return self._crossed_beside(self._in_file)
        if not self.state.crossed or self._knew_at_crossing or self.is_recording:
            return None
        crossed = self.state.crossed | {"claimed": self.state.identity}
        return crossed if is_read_only(self.files.record) else None

    def _crossed_beside(self, in_file: Identity) -> Json | None:
        theirs = self.files.read_beside()
        with suppress(OSError, ValueError):
            if theirs.get("crossed") and identity_in(theirs.get("certificate") or "") == in_file:
                return dict(theirs["crossed"], claimed=theirs["identity"])
        return None

    @contextmanager
    def updating(self) -> Iterator[bool]:
        """Reads the files before the block, and writes them after it. Says if they are locked."""
        with ExitStack() as locks:
            is_locked = False
            if self._in_file.can_verify:
                with suppress(OSError):
                    locks.enter_context(self.files.locked())
                    is_locked = True
            locks.enter_context(self.lock)
            is_locked &= not self.is_closed
            self._reread()
            if is_locked:
                self._save()
            before = self.state
            yield is_locked
            if is_locked and self.state != before:
                self._save()

    def refresh(self) -> None:
        """Takes the folder's lock only to write. In an outage every client checks every node many
        times a second, and replies need that lock."""
        with self.lock, suppress(OSError):
            self._reread()
            is_written = self.files.is_apart or self._in_file == self.state.anchor
            if is_written and self.state == self._stored:
                with RecordFile(self.files.record) as file:
                    record = file.read()
                    if record and record == file.stored and self.ticket(self.era).is_for(record):
                        self.record, self.is_recording, self._has_begun = record, True, True
                        self._choice = None
                        return
        with self.updating():
            pass

    def change_to(self, state: State) -> None:
        before, self.state = self.state, state
        if state.identity != before.identity and state.crossed:
            self._knew_at_crossing = self.record.doubt is None and state.follow != "lossless"
        self.era += bool(state.halted and not before.halted)
        if state.decisions != before.decisions:
            self.own, self.record = None, Record(state.identity, state.decisions)
        if (state.identity, state.decisions) != (before.identity, before.decisions):
            self.era += 1
            self.record = replace(self.record, identity=state.identity)

    def rewrite_record(self, record: Record) -> bool:
        """Writes it, under the folder's lock. Says whether it is there for others to see."""
        with suppress(OSError), RecordFile(self.files.record) as file:
            file.read()
            file.write(record)
            return True
        return False

    def deliver(self, ticket: Ticket, checkpoint: Checkpoint | None) -> None:
        """Returns once a reply with this checkpoint may be delivered, or raises `Withheld`."""
        if ticket.era != self.era:
            raise Withheld
        ends_doubt = ticket.doubt is not None and ticket.doubt == self.record.doubt
        if not checkpoint or (self.own and checkpoint <= self.own and not ends_doubt):
            return
        try:
            stored = self._store(ticket, checkpoint) if self._in_file.can_verify else None
        except Withheld:
            self.refresh()
            raise
        with self.lock:
            if ticket.era != self.era:
                raise Withheld
            self.own = newest(self.own, checkpoint)
            if stored:
                self.record = stored
            elif self.is_recording:
                self.record = replace(self.record, doubt=new_doubt())
            else:
                self.record = ticket.noted(checkpoint, self.record)
            self.is_recording = bool(stored)
        self._flush_soon()

    def close(self) -> None:
        """Leaves the record synced, so that it still counts after the machine is restarted. Threads
        that are still running then make no file."""
        if self.own and not self.is_closed:
            with self.updating() as is_locked:
                self.state = replace(self.state, checkpoint=newest(self.state.checkpoint, self.own))
                if is_locked and self.is_recording:
                    self.rewrite_record(replace(self.record, synced=True))
        with self.lock:
            self.is_closed = True

    def _store(self, ticket: Ticket, checkpoint: Checkpoint) -> Record | None:
        """The record that holds `checkpoint`, or None once there is none that lacks it."""
        with ExitStack() as opened:
            file = record = None
            with suppress(OSError):
                file = opened.enter_context(RecordFile(self.files.record))
                opened.enter_context(self.files.locked())
                if record := file.read():
                    if not ticket.is_for(record):
                        raise Withheld
                    record = replace(ticket.noted(checkpoint, record), synced=self._is_synced)
                    file.write(record)
                    return record
            if not file:
                with suppress(OSError):
                    remove(self.files.record)
                return None
            # A process that follows writes the record and then looks whether it is there, so one
            # of the two sees the other.
            try:
                remove(self.files.record)
                record = file.read()
            except OSError as error:
                raise Withheld from error
            if record and not ticket.is_for(record):
                raise Withheld
            return None

    def _flush_soon(self) -> None:
        """Syncs the record in the background, or begins a new one if it was removed."""

        def flush() -> None:
            _unflushed.discard(self.files.record)
            try:
                sync(self.files.record)
            except OSError:
                self.refresh()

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
        stored = self.files.read_state() if in_file.can_verify else None
        if stored and stored != self._stored:
            state = state.merging(stored.meeting(in_file, self.files.read_beside))
        if in_file != self._in_file:
            state = state.meeting(in_file, self.files.read_beside)
        self.change_to(replace(state, follow=self._choice or state.follow))
        self._in_file, self._stored = in_file, stored

    def _save(self) -> None:
        anchor, self.is_recording = self.state.anchor, False
        if anchor != self._in_file:
            self.state = replace(self.state, replaces=self._in_file.fingerprint)
        try:
            record = self._write_record()
            if self.state != self._stored:
                self.files.write_state(self.state)
            self._stored, self.record, self.is_recording = self.state, record, True
            self._choice = None
            if anchor != self._in_file and not self.files.is_apart:
                self.files.write_certificate(anchor)
                self._in_file = anchor
        except OSError as error:
            if not self.is_recording:
                with suppress(OSError):
                    remove(self.files.record)
            if not self._has_warned:
                warning = "cannot write %s or its certificate, so what is learnt may be lost: %s"
                logging.getLogger("kedge").warning(warning, self.files.state, error)
            self._has_warned = True

    def _write_record(self) -> Record:
        state, stored = self.state, self._stored
        with RecordFile(self.files.record, create=True) as file:
            found = file.read()
            # A person has deleted the state, to make the client forget.
            if not self._has_begun and not self.files.state.exists():
                found = None
            is_shared = bool(found and (found.shared or (stored and not stored.certificate)))
            if not found or found.decisions != state.decisions:
                found = Record(state.identity, state.decisions)
            record = replace(found, identity=state.identity, shared=is_shared)
            file.write(record)
        self._has_begun = True
        return record
