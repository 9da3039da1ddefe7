"""Checks the service's word that a mirror is admitted, by docs/formats/succession.md."""

import cbor2

from kedge.verifier.formats import MALFORMED, Anchor, is_signed

HEADER = {1: -8, 3: "application/kedge.admission.v1"}


def admits(signed: bytes, anchor: Anchor, mirror: bytes, challenge: bytes) -> bool:
    try:
        protected, _, payload, _ = cbor2.loads(signed).value
        said = cbor2.loads(protected), list(cbor2.loads(payload))
        return said == (HEADER, [mirror, challenge]) and is_signed(signed, anchor.key)
    except MALFORMED:
        return False
