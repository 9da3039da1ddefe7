"""Some earlier checkpoints, by which a halt finds out how much of the history is still there.

When the record moves on, its checkpoint goes to the slot of the highest bit that changes in the
seqno. So each slot reaches about twice as far back as the one before. None is believed without a
proof, so damage only makes a halt name an earlier seqno.

The folder's very first checkpoint may be lost too, so some from before it have further slots.
"""

import json
import os
from contextlib import suppress
from pathlib import Path

from kedge.model import Checkpoint
from kedge.trust import shapes
from kedge.trust.files import open_own
from kedge.trust.state import checkpoint_to

SLOT, BITS = 128, 64
SLOTS = range(1, 3 * BITS + 1)


def read(path: Path) -> list[Checkpoint]:
    with suppress(OSError), path.open("rb", buffering=0) as file:
        return [found for slot in SLOTS if (found := _read(file.fileno(), slot))]
    return []


def note(path: Path, left: Checkpoint | None, newest: Checkpoint) -> None:
    """Notes that the record has gone from `left` to `newest`."""
    file = open_own(path)
    try:
        if left:
            if left[0] < newest[0]:
                _write(file, (left[0] ^ newest[0]).bit_length(), left)
        else:
            # If a history that was given up came back, its own would hide what was paid since.
            for slot in SLOTS:
                if (found := _read(file, slot)) and found[0] > newest[0]:
                    _write(file, slot, None)
    finally:
        os.close(file)


def note_before_first(path: Path, earlier: list[Checkpoint]) -> None:
    """No two of `earlier` have both the same highest and the same lowest bit in their seqnos.
    There are at most two highest bits, and they are neighbours."""
    file = open_own(path)
    try:
        for checkpoint in earlier:
            highest, lowest = (
                it.bit_length() for it in (checkpoint[0], checkpoint[0] & -checkpoint[0])
            )
            _write(file, (2 - highest % 2) * BITS + lowest, checkpoint)
    finally:
        os.close(file)


def _read(file: int, slot: int) -> Checkpoint | None:
    with suppress(ValueError):
        found = shapes.read(os.pread(file, SLOT, slot * SLOT), shapes.CHECKPOINT)
        return found["seqno"], bytes.fromhex(found["root"]).hex()
    return None


def _write(file: int, slot: int, checkpoint: Checkpoint | None) -> None:
    os.pwrite(file, f"{json.dumps(checkpoint_to(checkpoint)):{SLOT - 1}}\n".encode(), slot * SLOT)
