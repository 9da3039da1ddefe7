"""Some earlier checkpoints, by which a halt finds out how much of the history is still there.

When the record moves on, its checkpoint goes to the slot of the highest bit that changes in the
seqno. So each slot reaches about twice as far back as the one before. None is believed without a
proof, so damage only makes a halt name an earlier seqno.
"""

import json
import os
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from kedge.model import Checkpoint
from kedge.trust import shapes
from kedge.trust.state import checkpoint_to

SLOT, SLOTS = 128, range(65)
FIRST = 0
"""The slot of the first checkpoint that this folder was ever given."""


class Past(NamedTuple):
    checkpoints: list[Checkpoint]
    began_after: int
    """No payment up to here was made from this folder."""


def read(path: Path) -> Past:
    with suppress(OSError), path.open("rb", buffering=0) as file:
        found = [_read(file.fileno(), slot) for slot in SLOTS]
        return Past([it for it in found if it], first[0] if (first := found[FIRST]) else 0)
    return Past([], 0)


def note(path: Path, left: Checkpoint | None, newest: Checkpoint, is_new: bool) -> None:
    """Notes that the record has gone from `left` to `newest`, in a folder that `is_new` or not."""
    file = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
    try:
        if left:
            if left[0] < newest[0]:
                _write(file, (left[0] ^ newest[0]).bit_length(), left)
        elif is_new and not os.fstat(file).st_size:
            _write(file, FIRST, newest)
        else:
            # If a history that was given up came back, its own would hide what was paid since.
            for slot in SLOTS:
                if (found := _read(file, slot)) and found[0] > newest[0]:
                    _write(file, slot, None)
    finally:
        os.close(file)


def _read(file: int, slot: int) -> Checkpoint | None:
    with suppress(ValueError):
        found = shapes.read(os.pread(file, SLOT, slot * SLOT), shapes.CHECKPOINT)
        return found["seqno"], bytes.fromhex(found["root"]).hex()
    return None


def _write(file: int, slot: int, checkpoint: Checkpoint | None) -> None:
    os.pwrite(file, f"{json.dumps(checkpoint_to(checkpoint)):{SLOT - 1}}\n".encode(), slot * SLOT)
