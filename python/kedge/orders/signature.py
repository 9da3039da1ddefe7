"""An order's tree of salted items, and its author's signature."""

import hashlib
from dataclasses import dataclass
from functools import lru_cache

import cbor2
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, padding, rsa

from kedge.verifier.authorship import DOMAIN
from kedge.verifier.statements import CURVE_HASHES


@dataclass(frozen=True)
class Key:
    private: ed25519.Ed25519PrivateKey | ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey
    spki: bytes

    def signed(self, fields: list[object]) -> bytes:
        """The signed order with those nine fields."""
        message = cbor2.dumps([DOMAIN, *fields])
        match self.private:
            case ec.EllipticCurvePrivateKey() as nist:
                signature = nist.sign(message, ec.ECDSA(CURVE_HASHES[nist.curve.name]))
            case rsa.RSAPrivateKey() as modulus:
                signature = modulus.sign(message, padding.PKCS1v15(), hashes.SHA256())
            case edwards:
                signature = edwards.sign(message)
        return cbor2.dumps([*fields, self.spki, signature])


@lru_cache(maxsize=64)
def key_in(pem: bytes) -> Key:
    """Every thread has a client, and an RSA key takes long to read."""
    key = serialization.load_pem_private_key(pem.removeprefix(b"\xef\xbb\xbf"), None)
    if not isinstance(
        key, ed25519.Ed25519PrivateKey | ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey
    ):
        raise TypeError("the key is none of P-256, P-384, P-521, Ed25519 and RSA")
    form = serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    return Key(key, key.public_key().public_bytes(*form))


def salt(seed: bytes, index: int) -> bytes:
    return hashlib.sha256(seed + index.to_bytes(2)).digest()[:16]


def root_of(items: list[bytes], seed: bytes) -> bytes:
    """That of RFC 9162, in which a node with no sibling goes up a level as it is."""
    sha256 = hashlib.sha256
    level = [sha256(b"\0" + salt(seed, at) + item).digest() for at, item in enumerate(items)]
    while len(level) > 1:
        pairs = zip(level[::2], level[1::2], strict=False)
        level = [sha256(b"\1" + a + b).digest() for a, b in pairs] + level[len(level) & ~1 :]
    return level[0]
