"""The service's certificate, as far as this installation can read it."""

import re
import ssl
from dataclasses import dataclass, field
from functools import lru_cache

from kedge.model import Scope

try:
    import fcntl  # noqa: F401

    from kedge.verifier import Anchor, Rejected

    CANNOT_FOLLOW = None
except ImportError as missing:
    CANNOT_FOLLOW = f"this client cannot check a succession here ({missing})"

PEM = re.compile(r"-----BEGIN CERTIFICATE-----[\w+/=\s]+-----END CERTIFICATE-----", re.ASCII)
MINTED = re.compile(rb"urn:kedge:ledger:([0-9a-f]+):epoch:(\d+)")


@dataclass(frozen=True)
class Identity:
    """Two are equal if their keys are."""

    fingerprint: str
    """Where signatures cannot be checked, the certificate's text stands in for it."""
    pem: str = field(compare=False)
    minted_for: tuple[str, int] | None = field(compare=False)
    can_verify: bool = field(default=False, compare=False)
    names_roster: bool = field(default=False, compare=False)
    keeper_urls: tuple[str, ...] = field(default=(), compare=False)
    scope: Scope | None = field(default=None, compare=False)

    @property
    def epoch(self) -> int | None:
        return self.minted_for[1] if self.minted_for else None

    def is_before(self, other: "Identity") -> bool:
        own, theirs = self.minted_for, other.minted_for
        return bool(own and theirs and own[0] == theirs[0] and own[1] < theirs[1])


@lru_cache(maxsize=8)
def identity_in(text: str) -> Identity:
    """Of several certificates, the newest that Kedge minted."""
    if not CANNOT_FOLLOW:
        try:
            anchor = Anchor.from_pem(text.encode("latin-1"))
            names = bool(anchor.named("roster")), tuple(anchor.signed_notes("keeper")), anchor.scope
            return Identity(anchor.fingerprint, anchor.pem, anchor.minted_for, True, *names)
        except Rejected as why:
            if why.code != "unknown_identity":
                raise ssl.SSLError(f"cannot use the service's file: {why.message}") from why
    found = PEM.findall(text)
    if not found:
        raise ssl.SSLError("there is no PEM certificate in the service's file")
    notes = {pem: MINTED.search(ssl.PEM_cert_to_DER_cert(pem)) for pem in found}
    epochs = {pem: int(note[2]) for pem, note in notes.items() if note}
    newest = max(epochs, key=epochs.__getitem__, default="\n".join(found)) + "\n"
    return Identity(newest, newest, None)
