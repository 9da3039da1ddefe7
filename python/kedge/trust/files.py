"""Where the certificate and the state are, and the lock on the state's folder.

Each is replaced atomically under that lock. The state is written first and holds the new
certificate, so a crash between the two loses nothing.
"""

import json
import logging
import os
import re
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import lru_cache
from pathlib import Path

from kedge.identity import CANNOT_FOLLOW, identity_in
from kedge.model import Json
from kedge.trust import shapes
from kedge.trust.state import Certificate, State

if not CANNOT_FOLLOW:
    import fcntl

LOCK_TIMEOUT = 0.5
"""A process that was paused while it held the lock must not stop the others' payments."""
SHORTEST_POLL, LONGEST_POLL = 0.0001, 0.002
QUEUE_TIMEOUT = 5.0
UNACCEPTED = re.compile(r"Kedge-Unaccepted: (.*)\n")
"""The line above a certificate that `kedge follow` has followed to past a possible loss."""

_queues: dict[Path, "threading.RLock"] = {}
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_queues.clear)


class Files:
    def __init__(self, certificate: Path, state: Path | None) -> None:
        """A certificate that is a link has its state beside the link, so that it stays when the
        link moves. A link to the state is left under the other name, so that both lead to one."""
        self.certificate, self.is_apart = certificate.absolute(), state is not None
        names = [state] if state else self._names_beside()
        self.state = next((name for name in names if name.exists()), names[0]).resolve()
        self.record = Path(f"{self.state}.seen")
        self._published = self.certificate.with_name(f".{certificate.name}.published")
        self.past = Path(f"{self.state}.past")
        self._folder = self.state.parent
        if not state and certificate.is_symlink():
            for name in names[0 if self.state.exists() else 1 :]:
                with suppress(OSError):
                    name.symlink_to(self.state)

    def read_certificate(self) -> Certificate:
        text, crossed = self.certificate.read_text("latin-1"), None
        if mark := UNACCEPTED.search(text):
            text, crossed = text[mark.end() :], shapes.read(mark[1].encode(), shapes.STOP)
        identity, published = identity_in(text), None
        with suppress(OSError):
            for line in self._published.read_bytes().splitlines():
                if identity.fingerprint.encode() in line and not self.is_apart:
                    with suppress(ValueError):
                        found = shapes.read(line, shapes.PUBLICATION)
                        published = (
                            found if found["identity"] == identity.fingerprint else published
                        )
        is_decided = published is not None and self._is_made_here(published)
        return Certificate(identity, crossed, published, is_decided)

    def unaccepted(self, state: State) -> Json | None:
        """A loss that only an operator has accepted, in the folder of which this is a copy. It is
        not stored, since his commands share the state."""
        if not state.published or self._is_made_here(state.published):
            return None
        return state.published.get("admits")

    def _is_made_here(self, publication: Json) -> bool:
        try:
            return bool(self._published.stat().st_ino == publication["inode"])
        except OSError:
            return False

    def read_state(self) -> State | None:
        try:
            return _state_in(self.state.read_bytes())
        except OSError:
            return None
        except ValueError as error:
            logging.getLogger("kedge").warning("%s is damaged: %r", self.state, error)
            return None

    def _names_beside(self) -> list[Path]:
        return [Path(f"{name}.state") for name in (self.certificate, self.certificate.resolve())]

    @contextmanager
    def locked(self, timeout: float = LOCK_TIMEOUT) -> Iterator[None]:
        """Threads queue for it. If they all polled, the holder would wait for the interpreter."""
        deadline = time.monotonic() + timeout
        with ExitStack() as held:
            queue = _queues.setdefault(self._folder, threading.RLock())
            # First, so that no interrupt leaves it held.
            held.callback(_release, queue)
            queue.acquire(timeout=QUEUE_TIMEOUT)
            folder = os.open(self._folder, os.O_RDONLY)
            held.callback(os.close, folder)
            # A child that another thread has forked meanwhile would otherwise keep the lock.
            held.callback(fcntl.flock, folder, fcntl.LOCK_UN)
            while not _try_lock(folder, deadline):
                waited = time.monotonic() - deadline + timeout
                time.sleep(min(max(waited / 4, SHORTEST_POLL), LONGEST_POLL))
            yield

    def write_state(self, state: State) -> None:
        _replace(self.state, json.dumps(state.to_json()))

    def write_certificate(self, pem: str) -> None:
        _replace(self.certificate.resolve(), pem)


def open_own(path: Path, flags: int = 0) -> int:
    """Opens or makes a file that is written in place. Another user's is replaced by a copy."""
    try:
        return os.open(path, os.O_RDWR | os.O_CREAT | flags, 0o666)
    except PermissionError:
        if not path.exists():
            raise
        _replace(path, path.read_text("utf-8", "ignore"))
        return os.open(path, os.O_RDWR | flags)


def sync(path: Path) -> None:
    handle = os.open(path, os.O_RDONLY)
    try:
        os.fsync(handle)
    finally:
        os.close(handle)


@lru_cache(maxsize=8)
def _state_in(text: bytes) -> State:
    return State.from_json(shapes.read(text, shapes.STATE))


def _release(lock: "threading.RLock") -> None:
    with suppress(RuntimeError):
        lock.release()


def _try_lock(folder: int, deadline: float) -> bool:
    try:
        fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        if time.monotonic() < deadline:
            return False
        raise
    return True


def _replace(path: Path, text: str) -> None:
    handle, draft = tempfile.mkstemp(prefix=f"{path.name}.", suffix=".new", dir=path.parent)
    try:
        with os.fdopen(handle, "w", encoding="utf-8") as file:
            file.write(text)
            file.flush()
            os.fchmod(handle, 0o644)
            os.fsync(handle)
        Path(draft).replace(path)
    finally:
        Path(draft).unlink(missing_ok=True)
    sync(path.parent)
