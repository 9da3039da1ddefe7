"""What keepers, replicas and operators sign, by "Statements" in docs/formats/succession.md.

Each function here gives the message of one kind of statement, from its JSON.
"""

import hashlib

import cbor2
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, padding, rsa
from cryptography.hazmat.primitives.serialization import load_der_public_key

from kedge.model import Json

MOST_SIGNATURES = 256
CURVE_HASHES = {
    "secp256r1": hashes.SHA256(),
    "secp384r1": hashes.SHA384(),
    "secp521r1": hashes.SHA512(),
}


def roster(said: Json) -> bytes:
    return _listing("roster", said, said["replicas"])


def keeper_list(said: Json) -> bytes:
    return _listing("keeper-list", said, said["keepers"])


def succession(said: Json) -> bytes:
    return _succession("succession", said, said["roster"])


def keeper_succession(said: Json) -> bytes:
    return _succession("keeper-succession", said, said["keepers"], said["automatic"])


def policy(said: Json) -> bytes:
    identity, signing = _hex([said["identity"], said["roster"]])
    who = _hex(sorted(set(said["operators"]))), said["needed"], _nodes(said["spares"])
    return _message("policy", identity, said["version"], signing, said["banks_follow"], *who)


def plan(said: Json) -> bytes:
    floor = said["floor"] and [said["floor"]["seqno"], bytes.fromhex(said["floor"]["root"])]
    where = _nodes(said["onto"]), sorted(said["sites"].items()), said["sites_needed"]
    risks = said["disks_intact"], said["accept_loss_after"], said["without_archive"]
    rivals = _hex(sorted(set(said["supersedes"]))), said["banks_follow"]
    return _message("recovery-plan", *where, floor, *risks, *rivals)


def approval(said: Json) -> bytes:
    identity, approved = _hex([said["identity"], said["plan"]])
    return _message("approval", identity, said["version"], approved)


def opened(said: Json) -> bytes:
    return _message("opened", bytes.fromhex(said["approval"]), said["certificate"])


def hash_of(message: bytes) -> str:
    return hashlib.sha256(message).hexdigest()


def signers(message: bytes, signed: Json) -> set[str]:
    """The fingerprints of the keys whose signatures in `signed` are on `message`."""
    listed = signed["signatures"][:MOST_SIGNATURES]
    pairs = [_hex([each["key"], each["signature"]]) for each in listed]
    return {hash_of(key) for key, signature in pairs if is_signed_by(key, signature, message)}


def are_majority(keys: set[str], nodes: list[Json], more: int = 0) -> bool:
    """Whether `keys` are a majority of `nodes` and so many `more`, or all of them."""
    listed = {node["key"] for node in nodes}
    return bool(listed) and len(listed & keys) >= min(len(listed) // 2 + 1 + more, len(listed))


def _listing(kind: str, said: Json, nodes: list[Json]) -> bytes:
    previous = said["previous"] and bytes.fromhex(said["previous"])
    names = _hex([said["ledger"], said["identity"]])
    return _message(kind, *names, said["version"], previous, _nodes(nodes))


def _succession(kind: str, said: Json, listing: str, *remarks: object) -> bytes:
    parent, last, link = _hex([said["parent"], listing, said["link"]])
    round_, attempt = said["ballot"]
    how = said["mid_change"], round_, attempt, *remarks
    return _message(kind, parent, last, *how, said["certificate"], link)


def _message(kind: str, *fields: object) -> bytes:
    return cbor2.dumps([f"application/kedge.{kind}.v1", *fields])


def _hex(texts: list[str]) -> list[bytes]:
    return [bytes.fromhex(text) for text in texts]


def _nodes(nodes: list[Json]) -> list[list[object]]:
    return [[node["name"], node["url"], bytes.fromhex(node["key"])] for node in nodes]


def is_signed_by(spki: bytes, signature: bytes, message: bytes) -> bool:
    try:
        match load_der_public_key(spki):
            case ed25519.Ed25519PublicKey() as edwards:
                edwards.verify(signature, message)
            case ec.EllipticCurvePublicKey() as nist if nist.curve.name in CURVE_HASHES:
                nist.verify(signature, message, ec.ECDSA(CURVE_HASHES[nist.curve.name]))
            case rsa.RSAPublicKey() as modulus if 2048 <= modulus.key_size <= 8192:
                modulus.verify(signature, message, padding.PKCS1v15(), hashes.SHA256())
            case _:
                return False
    except (InvalidSignature, UnsupportedAlgorithm, ValueError):
        return False
    return True
