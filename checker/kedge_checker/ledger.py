"""The final ledger: a file of JSON lines, which is too long to hold in memory as objects."""

import io
import json
import mmap
from array import array
from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import BinaryIO

from kedge.model import Json

BATCH = 250


class Ledger:
    """Transactions by their place in the file, from 1. The judge checks that it is their seqno."""

    def __init__(self, file: BinaryIO) -> None:
        """It keeps no position in the file, so forks can read at the same time."""
        self._ends = array("q", accumulate(map(len, file), initial=0))
        self._bytes: bytes | mmap.mmap
        if isinstance(file, io.BytesIO):
            self._bytes = file.getvalue()
        else:
            self._bytes = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

    def __len__(self) -> int:
        return len(self._ends) - 1

    def at(self, place: int) -> Json | None:
        return self.between(place, place)[0] if 1 <= place <= len(self) else None

    def between(self, first: int, last: int) -> list[Json]:
        """From `first` to `last` inclusive, as far as the ledger goes."""
        lines = self.lines(first, last)
        return list(json.loads(b"[" + lines.rstrip().replace(b"\n", b",") + b"]"))

    def lines(self, first: int, last: int) -> bytes:
        last = min(last, len(self))
        if first > last:
            return b""
        return self._bytes[self._ends[first - 1] : self._ends[last]]

    def batches(self) -> Iterator[list[Json]]:
        for first in range(1, len(self) + 1, BATCH):
            yield self.between(first, first + BATCH - 1)


def as_lines(transactions: Iterable[Json]) -> bytes:
    encode = json.JSONEncoder(separators=(",", ":")).encode
    return "".join(encode(transaction) + "\n" for transaction in transactions).encode()
