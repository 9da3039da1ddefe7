"""What this caller believes of the service: its identity, its roster, and what it committed.

- The identity changes only by a verified succession, or because the certificate's file did.
- Once a succession has verified, no node is trusted under its parent again.
- Memory is right even if the files cannot be written.
"""

import logging
import threading
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

from kedge.model import Json
from kedge.stored import Checkpoint, Files, Identity, Stored

SAVE_GAP = 0.25


@dataclass(frozen=True)
class Held:
    """What a node is checked against."""

    identity: Identity
    pinned: Json | None
    checkpoints: list[Checkpoint]
    decisions: int


class Trust:
    """`era` changes whenever connections that were checked must be checked again."""

    _identity: Identity
    _pinned: Json | None
    _successor: tuple[Identity, Json] | None
    _checkpoint: Checkpoint | None
    _owed: Checkpoint | None
    _decisions: int

    def __init__(self, certificate: Path) -> None:
        self.files = Files(certificate)
        self.era = 0
        # Taken before `_lock`, and held while the files are read or written.
        self._files_lock = threading.Lock()
        self._lock = threading.Lock()
        self._is_save_due = self._has_warned = False
        self._in_file, self._stored = self.files.read()
        self._begin_afresh()

    def newest(self) -> Identity:
        """The identity under which nodes are believed, which may not be adopted yet."""
        successor = self._successor
        return successor[0] if successor else self._identity

    def replicas(self) -> list[Json]:
        """Those of the newest roster that has verified."""
        successor = self._successor
        roster = successor[1] if successor else self._pinned
        return list(roster["replicas"]) if roster else []

    def held(self) -> Held:
        """What is believed, after another look at the files."""
        with self._files_lock:
            self._reread()
            with self._lock:
                seen = {self._checkpoint, self._owed, self._stored.checkpoint, self._stored.owed}
                checkpoints = sorted(each for each in seen if each)
                return Held(self._identity, self._pinned, checkpoints, self._decisions)

    def learn(self, held: Held, identity: Identity, roster: Json) -> None:
        """Takes the roster, or the successor, that a lineage from `held` has verified."""
        with self._lock:
            if not held.identity.is_same(self._identity):
                return
            if identity.is_same(self._identity):
                self._pinned = _later(self._pinned, roster)
            elif not self._successor or self._successor[1]["version"] < roster["version"]:
                self.era += not identity.is_same(self.newest())
                self._successor = identity, roster

    def settle(
        self, held: Held, identity: Identity, newest: Checkpoint | None, owed: Checkpoint | None
    ) -> int | None:
        """Takes the outcome of a check, and gives its era; None if the service has moved on."""
        with self._lock:
            if not identity.is_same(self.newest()) or held.decisions != self._decisions:
                return None
            adopted, self._successor = self._successor, None
            if adopted:
                self._identity, self._pinned = adopted
            self._checkpoint, self._owed = _newest(self._checkpoint, newest), owed
            era = self.era
        self._save_soon()
        if adopted:
            self.save()
        return era

    def note(self, era: int, checkpoint: Checkpoint) -> None:
        """Takes the checkpoint in a reply on a connection that was checked in `era`."""
        with self._lock:
            counts = era == self.era or self._successor
            if not counts or (self._checkpoint and self._checkpoint >= checkpoint):
                return
            self._checkpoint = checkpoint
        self._save_soon()

    def save(self) -> None:
        """Brings the files up to date, if they can be written."""
        with self._files_lock:
            with self._lock:
                is_due, self._is_save_due = self._is_save_due, False
            try:
                if is_due and self._identity.fingerprint:
                    with self.files.locked():
                        self._write()
            except BlockingIOError:
                self._save_soon()
            except OSError as error:
                if not self._has_warned:
                    warning = "cannot write beside %s, so what is learnt stays in memory: %s"
                    logging.getLogger("kedge").warning(warning, self.files.certificate, error)
                self._has_warned = True

    def _write(self) -> None:
        self._reread()
        with self._lock:
            identity, before = self._identity, self._stored
            is_same = before.identity == identity.fingerprint
            roster = _later(self._pinned, before.roster if is_same else None)
            checkpoint = _newest(self._checkpoint, before.checkpoint)
            stored = Stored(
                identity.fingerprint, None, roster, checkpoint, self._owed, self._decisions
            )
        if not identity.is_same(self._in_file):
            stored = replace(stored, replaces=self._in_file.fingerprint)
        if stored.replaces or ((roster or checkpoint) and stored != before):
            self.files.write(stored, identity if stored.replaces else None)
            self._in_file, self._stored = identity, stored

    def _save_soon(self) -> None:
        with self._lock:
            was_due, self._is_save_due = self._is_save_due, True
        if not was_due:
            timer = threading.Timer(SAVE_GAP, self.save)
            timer.daemon = True
            with suppress(RuntimeError):  # The interpreter is exiting.
                timer.start()

    def _reread(self) -> None:
        """A certificate that cannot be used, as while it is being copied, changes nothing."""
        with suppress(OSError, ValueError):
            identity, stored = self.files.read()
            with self._lock:
                is_new = not (identity.is_same(self._in_file) or identity.is_same(self._identity))
                is_decided = stored.decisions > self._decisions
                self._in_file, self._stored = identity, stored
                # Another process may have stored a step that this one has already gone beyond.
                is_behind = stored.roster and _is_before(stored.roster, self._pinned)
                if (is_new and not is_behind) or is_decided:
                    own = self._checkpoint, self._owed
                    self._begin_afresh()
                    # Another process has followed, but was not asked for what this one has seen.
                    if stored.roster and not is_decided:
                        self._checkpoint, self._owed = own

    def _begin_afresh(self) -> None:
        roster = self._stored.roster
        self.era += 1
        self._identity = self._in_file
        self._pinned = roster if self._stored.identity == self._in_file.fingerprint else None
        self._decisions = self._stored.decisions
        self._successor = self._checkpoint = self._owed = None


def _newest(*checkpoints: Checkpoint | None) -> Checkpoint | None:
    return max((each for each in checkpoints if each), default=None)


def _is_before(roster: Json, own: Json | None) -> bool:
    return bool(own and roster["ledger"] == own["ledger"] and roster["version"] < own["version"])


def _later(*rosters: Json | None) -> Json | None:
    return max((each for each in rosters if each), key=lambda each: each["version"], default=None)
