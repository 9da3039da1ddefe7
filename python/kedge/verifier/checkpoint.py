"""Checks that the service's history holds an earlier checkpoint, by docs/formats/succession.md."""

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
