"""Checks that the service's history holds an earlier checkpoint, by docs/formats/succession.md."""

import cbor2
from scitt_cose import merkle

from kedge.model import Json
from kedge.verifier.formats import MALFORMED, Anchor, Rejected, is_signed

HEADER = {1: -8, 3: "application/kedge.checkpoint.v1"}


def holding(reply: Json, seen: tuple[int, str], anchor: Anchor) -> tuple[int, str]:
    """The size and root in `reply`, if the anchor signed them and they hold the ones `seen`."""
    try:
        signed = bytes.fromhex(reply["signed"])
        protected, _, payload, _ = cbor2.loads(signed).value
        if cbor2.loads(protected) != HEADER or not is_signed(signed, anchor.key):
            raise Rejected("succession_invalid", "the service did not sign the checkpoint")
        _, _, size, root = cbor2.loads(payload)
        holds = merkle.verify_consistency(seen[1], root.hex(), seen[0], size, reply["proof"])
    except MALFORMED as error:
        raise Rejected("succession_invalid", f"the checkpoint is malformed: {error!r}") from error
    if not holds:
        raise diverged(seen)
    return size, root.hex()


def diverged(seen: tuple[int, str]) -> Rejected:
    why = f"the service's history does not hold seqno {seen[0]} as this caller saw it committed"
    return Rejected("history_diverged", why)
