"""Short stand-ins for transactions, so that the record need not repeat millions of them.

Each takes the digest of what came before, so a list gives the same digest whole or in parts.
They are checksums: they stand against bugs, and nobody chooses input to defeat them.
"""

import zlib
from collections.abc import Iterable
from operator import itemgetter

from kedge.model import Json

_TERMS = itemgetter("from", "to", "amount", "currency", "reference")


def of_terms(payments: Iterable[Json], before: int = 0) -> int:
    """Covers what the bank asked for."""
    return _digest(map(_TERMS, payments), before)


def of_outcomes(results: Iterable[Json], before: int = 0) -> int:
    """Covers each payment's seqno and time, and what became of it."""
    told = ((e["seqno"], e.get("time"), e["status"], e.get("reason")) for e in results)
    return _digest(told, before)


def of_page(transactions: Iterable[Json]) -> int:
    """Covers every field. Release 0.1.0 leaves out the time, which later ones give as null."""
    return _digest((sorted(({"time": None} | each).items()) for each in transactions), 0)


def of_lines(lines: bytes) -> int:
    """Covers a stretch of the ledger as it is saved."""
    return zlib.crc32(lines)


def _digest(values: Iterable[object], before: int) -> int:
    return zlib.crc32("".join(map(repr, values)).encode(), before)
