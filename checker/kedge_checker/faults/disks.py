"""What can happen to a data directory. The node is stopped or paused meanwhile."""

import os
import random
import shutil
from pathlib import Path


def empty(data: Path) -> None:
    shutil.rmtree(data)
    data.mkdir()


def replace(target: Path, source: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


def flip_bit(rng: random.Random, path: Path) -> None:
    """Replaces the file, because it may be a hard link to another disk's copy."""
    data = bytearray(path.read_bytes())
    if data:
        data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    overwrite(path, bytes(data))


def overwrite(path: Path, data: bytes) -> None:
    path.unlink(missing_ok=True)
    with path.open("wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())  # Or a later power loss would do more harm than was meant.


def damage_ledger(rng: random.Random, data: Path) -> None:
    """Flips a bit in the newest segment but one, or the newest, or any."""
    segments = sorted((data / "ledger").iterdir())
    flip_bit(rng, rng.choice(segments[-2:] if rng.random() < 0.7 else segments))
