"""Checks that the service's history holds an earlier checkpoint, by docs/formats/succession.md."""

import hashlib
from functools import reduce

import cbor2
from scitt_cose import merkle

from kedge.verifier.formats import MALFORMED, Anchor, Rejected, is_signed

HEADER = {1: -8, 3: "application/kedge.checkpoint.v1"}


def verified(signed: bytes, anchor: Anchor) -> tuple[int, str]:
    """The size and root that the anchor has signed as committed."""
    try:
        protected, _, payload, _ = cbor2.loads(signed).value
        if cbor2.loads(protected) != HEADER or not is_signed(signed, anchor.key):
            raise Rejected("succession_invalid", "the service did not sign the checkpoint")
        _, _, size, root = cbor2.loads(payload)
        return int(size), root.hex()
    except MALFORMED as error:
        raise Rejected("succession_invalid", f"the checkpoint is malformed: {error!r}") from error


def holds(newest: tuple[int, str], seen: tuple[int, str], proof: list[str]) -> bool:
    """Whether `proof` shows that the history at `newest` begins with the one that was `seen`."""
    try:
        return bool(merkle.verify_consistency(seen[1], newest[1], seen[0], newest[0], proof))
    except MALFORMED:
        return False


def prefixes(newest: tuple[int, str], old: int, proof: list[str]) -> list[tuple[int, str]]:
    """The checkpoints that a proof from the size `old` shows: that size, and each that clearing its
    lowest bits gives. None for a false proof, or if `old` is a power of two."""

    def join(right: str, left: tuple[int, str]) -> str:
        return hashlib.sha256(b"\x01" + bytes.fromhex(left[1] + right)).hexdigest()

    try:
        nodes, rest, size, end = [], list(proof), 0, newest[0]
        while old < end:
            sibling, middle = rest.pop(), size + (1 << (end - size - 1).bit_length() - 1)
            if old <= middle:
                end = middle
            else:
                nodes.append((size := middle, sibling))
        nodes.append((old, rest.pop()))
        found = [(it[0], reduce(join, nodes[:at][::-1], it[1])) for at, it in enumerate(nodes)]
    except MALFORMED:
        return []
    return found if holds(newest, found[-1], proof) else []
