"""The certificate's file, and the one beside it with the pinned roster and the newest checkpoint.

The Rust client shares both, and docs/formats/succession.md describes them. Each is replaced
atomically under a lock on their folder, the state first.
"""

import json
import logging
import os
import re
import ssl
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from functools import lru_cache
from pathlib import Path

from kedge.model import Json

try:
    import fcntl

    from kedge.verifier import Anchor, Rejected
    from kedge.verifier.succession import names_roster

    CANNOT_FOLLOW = None
except ImportError as missing:
    CANNOT_FOLLOW = f"this client cannot check a succession here ({missing})"

LOCK_TIMEOUT = 0.5
PEM = re.compile(r"-----BEGIN CERTIFICATE-----[\w+/=\s]+-----END CERTIFICATE-----", re.ASCII)
EPOCH = re.compile(rb"urn:kedge:[ -~]*?:epoch:(\d+)")

Checkpoint = tuple[int, str]
"""A committed size, and the root in hex."""


@dataclass(frozen=True)
class Identity:
    """A certificate. `fingerprint` is None if signatures cannot be checked under it."""

    pem: str
    fingerprint: str | None
    names_roster: bool

    def is_same(self, other: "Identity") -> bool:
        return (self.fingerprint or self.pem) == (other.fingerprint or other.pem)


@lru_cache(maxsize=8)
def identity_in(text: str) -> Identity:
    """Of several certificates, the newest that Kedge minted."""
    found = PEM.findall(text)
    if not found:
        raise ssl.SSLError("there is no PEM certificate in the service's file")
    epochs = {pem: EPOCH.findall(ssl.PEM_cert_to_DER_cert(pem)) for pem in found}
    minted = [pem for pem in found if epochs[pem]]
    newest = max(minted, key=lambda pem: int(epochs[pem][0]), default="\n".join(found)) + "\n"
    if not CANNOT_FOLLOW:
        with suppress(Rejected):
            fingerprint = Anchor.from_pem(newest.encode()).fingerprint
            return Identity(newest, fingerprint, names_roster(newest))
    return Identity(newest, None, False)


@dataclass(frozen=True)
class Stored:
    identity: str | None = None
    replaces: str | None = None
    roster: Json | None = None
    checkpoint: Checkpoint | None = None
    owed: Checkpoint | None = None
    decisions: int = 0


class Files:
    def __init__(self, certificate: Path) -> None:
        self.certificate = certificate

    def read(self) -> tuple[Identity, Stored]:
        """The certificate and its state. One that the state does not name is a person's choice."""
        identity = identity_in(self.certificate.read_text("latin-1"))
        stored = self._read_state() if identity.fingerprint else Stored()
        if stored.identity and identity.fingerprint not in (stored.identity, stored.replaces):
            stored = Stored(identity.fingerprint, decisions=stored.decisions + 1)
        return identity, stored

    @contextmanager
    def locked(self) -> Iterator[None]:
        folder = os.open(self.certificate.resolve().parent, os.O_RDONLY)
        deadline = time.monotonic() + LOCK_TIMEOUT
        try:
            while not _try_lock(folder, deadline):
                time.sleep(0.001)
            yield
        finally:
            os.close(folder)

    def write(self, stored: Stored, identity: Identity | None) -> None:
        fields = asdict(stored)
        for name in ("checkpoint", "owed"):
            fields[name] = fields[name] and {"seqno": fields[name][0], "root": fields[name][1]}
        _replace(self._state(), json.dumps(fields))
        if identity:
            _replace(self.certificate.resolve(), identity.pem)

    def _state(self) -> Path:
        return Path(f"{self.certificate.resolve()}.state")

    def _read_state(self) -> Stored:
        try:
            found = json.loads(self._state().read_bytes())
            checkpoint, owed = (
                found[name] and (int(found[name]["seqno"]), str(found[name]["root"]))
                for name in ("checkpoint", "owed")
            )
            names = found["identity"], found["replaces"]
            return Stored(*names, found["roster"], checkpoint, owed, int(found["decisions"]))
        except OSError:
            return Stored()
        except (ValueError, LookupError, TypeError) as error:
            logging.getLogger("kedge").warning("%s is damaged: %r", self._state(), error)
            return Stored()


def _try_lock(folder: int, deadline: float) -> bool:
    try:
        fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        if time.monotonic() < deadline:
            return False
        raise
    return True


def _replace(path: Path, text: str) -> None:
    handle, draft = tempfile.mkstemp(prefix=f"{path.name}.", suffix=".new", dir=path.parent)
    try:
        with os.fdopen(handle, "w") as file:
            file.write(text)
            file.flush()
            os.fchmod(handle, 0o644)
            os.fsync(handle)
        Path(draft).replace(path)
    finally:
        Path(draft).unlink(missing_ok=True)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
