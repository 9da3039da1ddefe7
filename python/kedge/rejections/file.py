"""The files of a folder's rejections, which the Rust client and the commands share."""

import errno
import json
import os
import re
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, BinaryIO

from kedge.model import Json
from kedge.trust.files import open_own, sync

if sys.platform != "win32":
    import fcntl

LONGEST_FILE = 16 << 20
KEPT_FOR = 7 * 86400
GUARD = ".rejections.lock"
"""The name of the file whose lock `_appending` takes. It is never replaced."""
GUARD_TIMEOUT, GUARD_POLL = 5.0, 0.001
NOTED_ID = re.compile(rb'\{"(?:id"|payer":"(?:[^"\\]|\\.)*","hold"):"([^"\\]*)"')
"""No string can hold these bytes, so most lines need not be parsed."""

Line = tuple[str, Any]
"""A bank, with a note, a release, or the ids of a group."""
Stamp = tuple[int, int] | None
"""A file's inode and length."""


@dataclass
class Noted:
    """What some of the lines say, by bank and id."""

    notes: dict[tuple[str, str], Json] = field(default_factory=dict)
    groups: dict[tuple[str, str], list[str]] = field(default_factory=dict)
    releases: dict[tuple[str, str], dict[str, Json]] = field(default_factory=dict)
    """The last of each payer's."""

    def add(self, line: Line) -> None:
        bank, said = line
        if isinstance(said, list):
            self.groups |= {(bank, member): said for member in said}
        elif "hold" in said:
            self.releases.setdefault((bank, said["hold"]), {})[said["payer"]] = said
        # A cancellation would bar the retry that was sent.
        elif "stand_in" in said or "stand_in" not in self.notes.get((bank, said["id"]), ()):
            self.notes[bank, said["id"]] = said

    def add_if_news(self, line: Line) -> bool:
        bank, said = line
        if isinstance(said, list):
            is_news = any((bank, member) not in self.groups for member in said)
        elif "hold" in said:
            old = self.releases.get((bank, said["hold"]), {}).get(said["payer"])
            is_news = not old or _is_later(said, old)
        else:
            old = self.notes.get((bank, said["id"]))
            is_news = not old or (
                "stand_in" in said and ("stand_in" not in old or _is_later(said, old))
            )
        if is_news:
            self.add(line)
        return is_news


@dataclass
class Index:
    """Where one file names each id, by its hash, so that no note is held in memory."""

    stamp: Stamp = None
    last_line: int = 0
    """It may have been read while it was being written."""
    places: dict[int, tuple[int, ...]] = field(default_factory=dict)

    def of(self, file: BinaryIO | None) -> "Index":
        """This one with what the file has gained, or a new one for another file."""
        if not file:
            return Index()
        found = os.fstat(file.fileno())
        stamp = found.st_ino, found.st_size
        has_only_grown = self.stamp and self.stamp[0] == stamp[0] and self.stamp[1] <= stamp[1]
        index = self if has_only_grown else Index()
        at = file.seek(index.last_line)
        for text in file:
            plain = NOTED_ID.search(text)
            for key in map(hash, [plain[1].decode(errors="replace")] if plain else _ids_in(text)):
                if at not in (places := index.places.get(key, ())):
                    index.places[key] = *places, at
            index.last_line, at = at, at + len(text)
            if not text.endswith(b"\n"):
                break
        index.stamp = stamp
        return index


class Notebook:
    def __init__(self, path: Path) -> None:
        self.path, self._older = path, Path(f"{path}.old")
        self._indexes = [Index(), Index()]

    def is_empty(self) -> bool:
        """Also takes in what other processes have noted."""
        if [_stamp(self._older), _stamp(self.path)] != [it.stamp for it in self._indexes]:
            self.about([])
        return not any(index.places for index in self._indexes)

    def is_read_only(self) -> bool:
        try:
            tempfile.TemporaryFile(dir=self.path.parent).close()
        except OSError as error:
            return error.errno in (errno.EACCES, errno.EPERM, errno.EROFS)
        return False

    def among(self, ids: Iterable[str]) -> list[str]:
        older, newer = (index.places for index in self._indexes)
        return [id for id in ids if hash(id) in newer or hash(id) in older]

    def about(self, ids: Iterable[str]) -> Noted:
        keys, noted = set(map(hash, ids)), Noted()
        with self._opened() as files:
            indexes = [index.of(file) for index, file in zip(self._indexes, files, strict=True)]
            for index, file in zip(indexes, files, strict=True):
                for at in sorted({at for key in keys for at in index.places.get(key, ())}):
                    assert file
                    file.seek(at)
                    if line := _read(file.readline()):
                        noted.add(line)
        self._indexes = indexes
        return noted

    def append(self, lines: list[Line]) -> None:
        """Returns once the files say all that these lines do, and are synced."""
        noted = self.about(id for _, said in lines for id in _ids_of(said))
        news = [line for line in lines if noted.add_if_news(line)]
        if len(news) < len(lines):
            # Another process may have died between writing a line and syncing it.
            with self._opened() as files:
                for file in filter(None, files):
                    os.fsync(file.fileno())
        if news:
            # The break comes first, so that a line which a crash has cut short spoils no other.
            self._write("".join("\n" + json.dumps(it, separators=(",", ":")) for it in news))

    def _write(self, text: str) -> None:
        with ExitStack() as held:
            with _appending(self.path) as handle:
                file = held.enter_context(os.fdopen(handle, "wb", buffering=0))
                if file.write(text.encode()) != len(text):
                    raise OSError("the disk took only a part")
                if os.fstat(handle).st_size > LONGEST_FILE:
                    self._begin_another(handle)
            os.fsync(file.fileno())
        if sys.platform != "win32":
            # Whoever has made the file may have been paused before syncing its name.
            sync(self.path.parent)

    def _begin_another(self, handle: int) -> None:
        """Only with the lock, and only if the older file's notes have been kept long enough."""
        if sys.platform == "win32":
            return
        with suppress(BlockingIOError):
            fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
            try:
                may_go = (
                    not _stamp(self._older) or time.time() - self._older.stat().st_mtime > KEPT_FOR
                )
                if may_go and (_stamp(self.path) or (0, 0))[1] > LONGEST_FILE:
                    self.path.replace(self._older)
            finally:
                fcntl.flock(handle, fcntl.LOCK_UN)

    @contextmanager
    def _opened(self) -> Iterator[list[BinaryIO | None]]:
        """The newer is opened first, since it may be about to become the older."""
        with ExitStack() as held:
            files: list[BinaryIO | None] = [None, None]
            for which, path in (1, self.path), (0, self._older):
                with suppress(FileNotFoundError):
                    files[which] = held.enter_context(path.open("rb"))
            yield files


@contextmanager
def _appending(path: Path) -> Iterator[int]:
    """Opens the file, which the caller closes, and keeps it at `path` meanwhile.

    Another user's file is replaced by a copy, which would lack what was appended meanwhile. So
    those who append share a lock, and one who copies has it alone.
    """
    if sys.platform == "win32":
        yield open_own(path, os.O_APPEND)
        return
    with ExitStack() as held:
        name = path.with_name(GUARD)
        try:
            guard = os.open(name, os.O_RDWR | os.O_CREAT, 0o666)
        except PermissionError:
            if not name.exists():
                raise
            guard = os.open(name, os.O_RDONLY)
        held.callback(os.close, guard)
        # A child that another thread has forked meanwhile would otherwise keep the lock.
        held.callback(fcntl.flock, guard, fcntl.LOCK_UN)
        _lock(guard, fcntl.LOCK_SH)
        try:
            handle = os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o666)
        except PermissionError:
            fcntl.flock(guard, fcntl.LOCK_UN)
            _lock(guard, fcntl.LOCK_EX)
            handle = open_own(path, os.O_APPEND)
        yield handle


def _lock(guard: int, kind: int) -> None:
    deadline = time.monotonic() + GUARD_TIMEOUT
    while time.monotonic() < deadline:
        with suppress(BlockingIOError):
            return fcntl.flock(guard, kind | fcntl.LOCK_NB)
        time.sleep(GUARD_POLL)
    return fcntl.flock(guard, kind | fcntl.LOCK_NB)


def _stamp(path: Path) -> Stamp:
    try:
        found = path.stat()
    except FileNotFoundError:
        return None
    return found.st_ino, found.st_size


def _read(text: bytes) -> Line | None:
    """`None` for one that a crash has cut short, or that names no id."""
    with suppress(ValueError, TypeError, LookupError):
        bank, said = json.loads(text)
        if all(isinstance(it, str) for it in (bank, *_ids_of(said))):
            return bank, said
    return None


def _ids_of(said: Any) -> list[str]:
    return said if isinstance(said, list) else [said["hold" if "hold" in said else "id"]]


def _ids_in(text: bytes) -> list[str]:
    line = _read(text)
    return _ids_of(line[1]) if line else []


def _is_later(new: Json, old: Json) -> bool:
    """A reader of old pages must not displace the note of an id's later use."""
    if new.get("seqno") == old.get("seqno"):
        return False
    times = [datetime.fromisoformat(it["time"]) for it in (old, new) if it.get("time")]
    return times == sorted(times)
