"""Rewrites a sidecar's links, and mends its checksum, by docs/formats/."""

import hashlib
import io
import random
from collections.abc import Callable
from pathlib import Path

from kedge_checker.faults import disks

Change = Callable[[random.Random, list[bytes]], None]

PATH_COUNT_AT = 48
HASH = 32
FEWEST_LINKS = 2


def rewrite(rng: random.Random, path: Path, change: Change) -> bool:
    """Returns False, and changes nothing, if the sidecar is damaged or its chain is too short."""
    data = path.read_bytes()
    if hashlib.sha256(data[:-HASH]).digest() != data[-HASH:]:
        return False
    stream = io.BytesIO(data)

    def count() -> int:
        return int.from_bytes(stream.read(4))

    stream.seek(PATH_COUNT_AT)
    stream.read(HASH * count())
    head = data[: stream.tell()]
    links = [stream.read(count()) for _ in range(count())]
    if len(links) < FEWEST_LINKS:
        return False
    change(rng, links)
    body = head + len(links).to_bytes(4) + b"".join(len(each).to_bytes(4) + each for each in links)
    disks.overwrite(path, body + hashlib.sha256(body).digest())
    return True


def spoil_a_signature(rng: random.Random, links: list[bytes]) -> None:
    place = rng.randrange(len(links))
    links[place] = links[place][:-64] + rng.randbytes(64)


def swap_two_links(rng: random.Random, links: list[bytes]) -> None:
    a, b = rng.sample(range(len(links)), 2)
    links[a], links[b] = links[b], links[a]


def drop_a_link(rng: random.Random, links: list[bytes]) -> None:
    """Keeps the anchor's own link, without which the chain would merely stop short."""
    del links[rng.randrange(len(links) - 1)]
