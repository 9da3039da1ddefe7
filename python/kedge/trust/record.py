"""The newest checkpoint that any process in a folder has stored.

It is one sector that is written in place, so it can be stored before every reply. It can show that
something was lost, but never that nothing was: the file may be a copy, or lack a reply that could
not be stored.
"""

import json
import os
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from kedge.model import Checkpoint
from kedge.trust import shapes
from kedge.trust.files import open_own
from kedge.trust.state import State, checkpoint_from, checkpoint_to

SECTOR = 512
FOR_0_4_0 = {"shared": True, "synced": False, "boot": ""}
"""A client of that release in the same folder needs these, and then follows no possible loss."""


@dataclass(frozen=True)
class Record:
    identity: str
    decisions: int
    checkpoint: Checkpoint | None

    @classmethod
    def under(cls, state: State, found: Self | None) -> Self:
        """What `found` becomes. Only a person's later decision drops its checkpoint."""
        kept = found.checkpoint if found and found.decisions >= state.decisions else None
        return cls(state.identity, state.decisions, kept)

    def is_beyond(self, state: State) -> bool:
        """Whether another process has gone on from `state`."""
        return (self.decisions, not state.has_held(self.identity)) > (state.decisions, False)

    @classmethod
    def read(cls, path: Path) -> Self | None:
        """None if it is missing or damaged."""
        with suppress(OSError, ValueError, LookupError), path.open("rb", buffering=0) as file:
            found = shapes.read(file.read(SECTOR), shapes.RECORD)
            return cls(found["identity"], found["decisions"], checkpoint_from(found["checkpoint"]))
        return None

    def write(self, path: Path, is_synced: bool = False) -> None:
        fields = vars(self) | {"checkpoint": checkpoint_to(self.checkpoint)} | FOR_0_4_0
        handle = open_own(path)
        try:
            os.pwrite(handle, f"{json.dumps(fields):{SECTOR - 1}}\n".encode(), 0)
            if is_synced:
                os.fsync(handle)
        finally:
            os.close(handle)
