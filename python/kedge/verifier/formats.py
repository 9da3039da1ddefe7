"""Reads the anchor, links, receipts and sidecars. Reading proves nothing about them.

A signed thing has one encoding, so each reader builds it again from its fields and compares.
"""

import hashlib
import io
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Self

import cbor2
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from scitt_cose import CoseError, verify_sign1

from kedge.model import Scope

LONGEST_CERTIFICATE = 2**20
LONGEST_RECEIPT = 256 * 2**10
LONGEST_SIDECAR = 64 * 2**20
LONGEST_LINK = 512

BEGIN = b"-----BEGIN CERTIFICATE-----"
COSE_SIGN1 = 18
LINK_HEADER = {1: -8, 3: "application/kedge.endorsement.v1"}
RECEIPT_HEADER = {1: -8, 3: "application/kedge.receipt.v1", 395: 1}
PROOFS, INCLUSION, CLAIMS, LEAF, AUTHORSHIP = 396, -1, -70001, -70002, -70003
COMPLETE_CASES = ("quorum", "majority_running", "majority_attested")
KINDS = {1: "payment", 2: "account", 3: "evidence", 4: "endorsement", 5: "genesis", 6: "change"}
KINDS |= {7: "upgrade", 8: "account_change"}
KINDS |= {9: "payment", 10: "cancellation", 11: "payment", 12: "empty_request", 13: "id_runs"}
KINDS |= {14: "order", 15: "omitted"}
KINDS |= {16: "position", 17: "day_closed", 18: "vouching"}
# In format 2, any kind but a payment or an account is marked as having a trailer.
MARK = 0x80
KINDS |= {MARK + number: kind for number, kind in KINDS.items() if number > 2}
MALFORMED = (cbor2.CBORError, ValueError, TypeError, LookupError, AttributeError, RecursionError)


class Rejected(Exception):
    """The input proves nothing. `code` is the one that `kedge verify` gives."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message


@dataclass(frozen=True)
class Anchor:
    """The service's current identity, as a raw Ed25519 key."""

    key: bytes
    pem: str = field(default="", compare=False)

    @classmethod
    def from_pem(cls, pem: bytes) -> Self:
        """Of several certificates that Kedge minted for one ledger, takes the newest."""
        if len(pem) > LONGEST_CERTIFICATE:
            raise Rejected("certificate_invalid", "the certificate is over 1 MiB")
        parts = [BEGIN + part for part in pem.split(BEGIN)[1:]]
        if len(parts) <= 1:
            anchor = cls._from_one(pem)
            if not anchor:
                raise Rejected("unknown_identity", "the certificate's key is not Ed25519")
            return anchor
        # A key of another type is no service's, as with an authority kept in the same file.
        anchors = [anchor for anchor in map(cls._from_one, parts) if anchor]
        for newest in reversed(anchors):
            if all(other == newest or other.is_before(newest) for other in anchors):
                return newest
        why = f"of its {len(parts)} certificates, none is plainly the service's newest"
        raise Rejected("certificate_invalid", why)

    @classmethod
    def _from_one(cls, pem: bytes) -> Self | None:
        try:
            certificate = x509.load_pem_x509_certificate(pem)
            key = certificate.public_key()
        except (ValueError, x509.InvalidVersion) as error:
            raise Rejected("certificate_invalid", f"not a PEM certificate: {error}") from error
        except UnsupportedAlgorithm:
            return None
        if not isinstance(key, Ed25519PublicKey):
            return None
        return cls(key.public_bytes_raw(), certificate.public_bytes(Encoding.PEM).decode())

    @property
    def minted_for(self) -> tuple[str, int] | None:
        """The ledger and epoch, which tell certificates apart and prove nothing."""
        ledger, _, epoch = (next(iter(self._notes("ledger")), "")).partition(":epoch:")
        return (ledger, int(epoch)) if epoch.isdecimal() else None

    @property
    def scope(self) -> Scope | None:
        """What orders are signed for under it, unless it is too old to say."""
        ledger, _, epoch = (self.named("ledger") or "").partition(":epoch:")
        imported = self.named("import") or ("none" if epoch == "0" else None)
        if not ledger or not imported:
            return None
        link = None if imported == "none" else bytes.fromhex(imported)
        return bytes.fromhex(ledger), link, "" in self._uris_after("urn:kedge:drill")

    def is_before(self, other: "Anchor") -> bool:
        own, theirs = self.minted_for, other.minted_for
        return bool(own and theirs and own[0] == theirs[0] and own[1] < theirs[1])

    def named(self, kind: str) -> str | None:
        """The hash of its first `roster`, `policy` or list of `keepers`."""
        return next(iter(self.signed_notes(kind)), None)

    def signed_notes(self, kind: str) -> list[str]:
        """What the certificate says of that kind, if its own key has signed it."""
        certificate = x509.load_pem_x509_certificate(self.pem.encode())
        try:
            key = Ed25519PublicKey.from_public_bytes(self.key)
            key.verify(certificate.signature, certificate.tbs_certificate_bytes)
        except InvalidSignature:
            return []
        return self._notes(kind)

    def _notes(self, kind: str) -> list[str]:
        return self._uris_after(f"urn:kedge:{kind}:")

    def _uris_after(self, prefix: str) -> list[str]:
        try:
            extensions = x509.load_pem_x509_certificate(self.pem.encode()).extensions
            names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        except (x509.ExtensionNotFound, x509.DuplicateExtension, ValueError):
            return []
        uris = names.get_values_for_type(x509.UniformResourceIdentifier)
        return [uri.removeprefix(prefix) for uri in uris if uri.startswith(prefix)]

    @property
    def fingerprint(self) -> str:
        return hashlib.sha256(_public_key_info(self.key, Encoding.DER)).hexdigest()


@dataclass(frozen=True)
class Link:
    """What the identity `signer` says about its parent, `previous`."""

    data: bytes
    signer: bytes
    ledger: bytes
    epoch: int
    previous: bytes
    first: int
    last: int
    root: bytes
    previous_link: bytes | None
    completeness: list[Any]
    remarks: list[str]

    @classmethod
    def read(cls, data: bytes) -> Self:
        require(len(data) <= LONGEST_LINK, "a link is too long")
        _, _, payload, signature = cbor2.loads(data).value
        claims = cbor2.loads(payload)
        signer, ledger, epoch, previous, first, last, root, previous_link, completeness = claims[:9]
        link = cls(
            data,
            fixed(signer, 32),
            fixed(ledger, 16),
            uint(epoch),
            fixed(previous, 32),
            uint(first),
            uint(last),
            fixed(root, 32),
            None if previous_link is None else fixed(previous_link, 32),
            _completeness(*completeness),
            ["operators_replaced"] if claims[9:] else [],
        )
        fields = [signer, ledger, epoch, previous, first, last, root, previous_link]
        payload = cbor2.dumps([*fields, link.completeness, *link.remarks])
        _require_envelope(data, LINK_HEADER, {}, payload, signature)
        return link

    @property
    def hash(self) -> bytes:
        return hashlib.sha256(self.data).digest()

    def is_signed(self) -> bool:
        return is_signed(self.data, self.signer)


@dataclass(frozen=True)
class Receipt:
    data: bytes
    signer: bytes
    ledger: bytes
    epoch: int
    size: int
    path: list[bytes]
    leaf: bytes
    authorship: list[object] | None

    @classmethod
    def read(cls, data: bytes) -> Self:
        try:
            require(len(data) <= LONGEST_RECEIPT, "it is too long")
            protected, unprotected, _, signature = cbor2.loads(data).value
            signer, ledger, epoch, size = cbor2.loads(protected)[CLAIMS]
            path = [fixed(node, 32) for node in cbor2.loads(unprotected[PROOFS][INCLUSION][0])[2]]
            leaf = unprotected[LEAF]
            require(type(leaf) is bytes and len(leaf) > 8, "its leaf is cut short")
            claims = (fixed(signer, 32), fixed(ledger, 16), uint(epoch), uint(size))
            authorship = unprotected.get(AUTHORSHIP)
            receipt = cls(data, *claims, path, leaf, authorship)
            require(1 <= receipt.seqno <= size and leaf[8] in KINDS, "its leaf is malformed")
            # Built from the signed size and the leaf's own seqno, so a relabelled proof differs.
            proof = cbor2.dumps([size, receipt.seqno - 1, path])
            unprotected = {PROOFS: {INCLUSION: [proof]}, LEAF: leaf}
            unprotected |= {} if authorship is None else {AUTHORSHIP: authorship}
            _require_envelope(data, RECEIPT_HEADER | {CLAIMS: claims}, unprotected, None, signature)
        except MALFORMED as error:
            raise Rejected("receipt_invalid", f"the receipt is malformed: {error}") from error
        return receipt

    @property
    def seqno(self) -> int:
        return int.from_bytes(self.leaf[:8])


@dataclass(frozen=True)
class Sidecar:
    seqno: int
    leaf_hash: bytes
    path: list[bytes]
    links: list[Link]

    @classmethod
    def read(cls, data: bytes) -> Self:
        stream = io.BytesIO(data[:-32])

        def take(count: int) -> bytes:
            taken = stream.read(count)
            require(len(taken) == count, "it is cut short")
            return taken

        def counted(item: Callable[[], Any]) -> list[Any]:
            return [item() for _ in range(int.from_bytes(take(4)))]

        try:
            require(len(data) <= LONGEST_SIDECAR, "it is too long")
            require(hashlib.sha256(data[:-32]).digest() == data[-32:], "its checksum is wrong")
            require(take(8) == b"KEDGECH1", "it is not a sidecar of version 1")
            sidecar = cls(
                seqno=int.from_bytes(take(8)),
                leaf_hash=take(32),
                path=counted(lambda: take(32)),
                links=counted(lambda: Link.read(take(int.from_bytes(take(4))))),
            )
            require(not stream.read(1), "bytes are left over")
        except MALFORMED as error:
            raise Rejected("sidecar_damaged", f"the sidecar is damaged: {error}") from error
        return sidecar


def is_signed(message: bytes, key: bytes, detached: bytes | None = None) -> bool:
    """Whether the COSE_Sign1 `message` bears a good signature by `key`."""
    pem = _public_key_info(key, Encoding.PEM)
    try:
        verify_sign1(message, public_key_pem=pem, detached_payload=detached)
    except CoseError:
        return False
    return True


def _public_key_info(key: bytes, encoding: Encoding) -> bytes:
    public = Ed25519PublicKey.from_public_bytes(key)
    return public.public_bytes(encoding, PublicFormat.SubjectPublicKeyInfo)


def _require_envelope(
    data: bytes, protected: object, unprotected: object, payload: bytes | None, signature: object
) -> None:
    fields = [cbor2.dumps(protected), unprotected, payload, fixed(signature, 64)]
    require(cbor2.dumps(cbor2.CBORTag(COSE_SIGN1, fields)) == data, "it is not in its one encoding")


def _completeness(case: object, disks: object, of: object, *after: object) -> list[Any]:
    known = (
        len(after) == 1
        if case in ("loss_accepted", "drill")
        else case in COMPLETE_CASES and not after
    )
    require(known, "a link's completeness is unknown")
    return [case, uint(disks, 32), uint(of, 32), *map(uint, after)]


def fixed(value: object, length: int) -> bytes:
    if type(value) is not bytes or len(value) != length:
        raise ValueError(f"a field is not {length} bytes")
    return value


def uint(value: object, bits: int = 64) -> int:
    if type(value) is not int or not 0 <= value < 2**bits:
        raise ValueError(f"a field is not a {bits}-bit count")
    return value


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise ValueError(otherwise)
