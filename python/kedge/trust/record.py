"""The newest checkpoint that any process in a folder was given, and whether it is known to be.

It is one sector that is written in place, so it can be stored before every reply. Unless it is
marked as synced, it counts only until the machine restarts.
"""

import errno
import json
import os
import secrets
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cache
from pathlib import Path
from typing import Self

from kedge.model import Checkpoint
from kedge.trust import shapes
from kedge.trust.files import sync
from kedge.trust.state import checkpoint_from, checkpoint_to

SECTOR = 512


@cache
def boot() -> str:
    """Changes when the machine restarts. Where there is no such id, each process has its own."""
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    except OSError:
        return secrets.token_hex(8)


def new_doubt() -> int:
    return secrets.randbits(32)


@dataclass(frozen=True)
class Record:
    identity: str
    decisions: int
    checkpoint: Checkpoint | None = None
    doubt: int | None = field(default_factory=new_doubt)
    """Set while a later checkpoint may have been given. A replica's reply to a request that was
    sent after this was read covers all of those, and so clears it."""
    shared: bool = False
    synced: bool = False
    boot: str = field(default_factory=boot)


class RecordFile:
    def __init__(self, path: Path, create: bool = False) -> None:
        self._handle = os.open(path, os.O_RDWR | (os.O_CREAT if create else 0), 0o666)
        self.stored: Record | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        os.close(self._handle)

    def read(self) -> Record | None:
        """What it holds, in doubt if the machine may have lost a later write; None if damaged."""
        sector, self.stored = os.pread(self._handle, SECTOR, 0), None
        with suppress(ValueError, LookupError):
            found = shapes.read(sector, shapes.RECORD)
            found["checkpoint"] = checkpoint_from(found["checkpoint"])
            self.stored = Record(**found)
        if not self.stored or self.stored.boot == boot():
            return self.stored
        doubt = self.stored.doubt if self.stored.synced else new_doubt()
        return replace(self.stored, boot=boot(), doubt=doubt)

    def write(self, record: Record) -> None:
        """Fails if another process has removed the file, because it could not get the lock."""
        before, self.stored = self.stored, record
        if record != before:
            found = vars(record) | {"checkpoint": checkpoint_to(record.checkpoint)}
            os.pwrite(self._handle, f"{json.dumps(found):{SECTOR - 1}}\n".encode(), 0)
            # A record that says it is synced, and the first after it that does not, must be.
            if not before or before.synced or record.synced or before.shared != record.shared:
                os.fsync(self._handle)
        if not os.fstat(self._handle).st_nlink:
            raise FileNotFoundError("the record of checkpoints was removed")


def is_read_only(path: Path) -> bool:
    """Whether this user may not write it, and so may have left replies out of it."""
    try:
        with RecordFile(path, create=True):
            return False
    except OSError as error:
        return error.errno in (errno.EACCES, errno.EPERM, errno.EROFS)


def remove(path: Path) -> None:
    """Makes the checkpoint unknown, for good even if the machine then crashes."""
    with suppress(FileNotFoundError):
        path.unlink()
        sync(path.parent)
