"""Follows a service from a held certificate to its newest, by docs/formats/succession.md."""

import hashlib
from dataclasses import dataclass

import cbor2
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, padding, rsa
from cryptography.hazmat.primitives.serialization import load_der_public_key

from kedge.model import Json
from kedge.verifier.chain import walk
from kedge.verifier.formats import MALFORMED, Anchor, Link, Rejected

MOST_SIGNATURES = 256
ROSTER_NOTE = "urn:kedge:roster:"
CURVE_HASHES = {
    "secp256r1": hashes.SHA256(),
    "secp384r1": hashes.SHA384(),
    "secp521r1": hashes.SHA512(),
}


@dataclass(frozen=True)
class Followed:
    """The newest certificate, and the roster to pin. The caller has yet to check its checkpoint."""

    certificate: str
    roster: Json


def follow(lineage: Json, held: str, pinned: Json | None = None) -> Followed:
    """Raises `Rejected` unless the replicas signed every step from the certificate `held`."""
    try:
        return _follow(lineage, held, pinned)
    except MALFORMED as error:
        raise _invalid(f"the reply is malformed: {error!r}") from error
    except Rejected as error:
        if error.code in ("loss_accepted", "disks_attested", "succession_invalid"):
            raise
        raise _invalid(error.message) from error


def names_roster(certificate: str) -> bool:
    """Whether the holder of `certificate` can follow a recovery at all."""
    try:
        return bool(_named_roster(certificate))
    except Rejected:
        return False


def _follow(lineage: Json, held: str, pinned: Json | None) -> Followed:
    links = [Link.read(bytes.fromhex(link)) for link in lineage["links"]]
    _check_links(links, _anchor(held), _anchor(lineage["certificate"]))
    rest = list(reversed(lineage["rosters"]))
    rosters = _take_rosters(held, None, rest)
    if pinned and pinned["identity"] == _anchor(held).fingerprint and pinned not in rosters:
        raise _invalid(f"it leaves out roster {pinned['version']}, which this caller has seen")
    by_link = {each["statement"]["link"]: each for each in reversed(lineage["successions"])}
    for link in links:
        if link.data.hex() not in by_link:
            raise _invalid(f"the replicas signed no succession for epoch {link.epoch}")
        held = _successor(by_link[link.data.hex()], link, _anchor(held), rosters)
        rosters = _take_rosters(held, rosters[-1], rest)
    return Followed(held, rosters[-1])


def _check_links(links: list[Link], held: Anchor, claimed: Anchor) -> None:
    if links:
        joins = walk(claimed, links, links[0].first)[::-1] == links
        joins = joins and links[0].previous == held.key
    if not (joins if links else claimed == held):
        raise _invalid(f"{claimed.fingerprint} does not descend from {held.fingerprint}")
    for case, code in [
        ("loss_accepted", "loss_accepted"),
        ("majority_attested", "disks_attested"),
        ("drill", "succession_invalid"),
        ("operators_replaced", "succession_invalid"),
    ]:
        for link in links:
            if case in (link.completeness[0], *link.remarks):
                identity = Anchor(link.signer).fingerprint
                raise Rejected(code, f"identity {identity} says {case}, after seqno {link.last}")


def _take_rosters(certificate: str, before: Json | None, rest: list[Json]) -> list[Json]:
    """Takes one identity's rosters from the end of `rest`."""
    identity, rosters = _anchor(certificate).fingerprint, [rest.pop()["statement"]]
    if _roster_hash(rosters[0]) != _named_roster(certificate) or rosters[0]["identity"] != identity:
        raise _invalid(f"it lacks the roster that identity {identity} began with")
    if before and not _follows(rosters[0], before):
        raise _invalid(f"the roster of identity {identity} does not follow its parent's")
    while rest and rest[-1]["statement"]["identity"] == identity:
        change = rest.pop()
        roster = change["statement"]
        signers = _signers(_roster_message(roster), change["signatures"])
        if not (_follows(roster, rosters[-1]) and _are_enough(signers, rosters[-1], spare=0)):
            raise _invalid(f"roster {roster['version']} lacks a majority of the one before")
        rosters.append(roster)
    return rosters


def _successor(succession: Json, link: Link, parent: Anchor, rosters: list[Json]) -> str:
    said = succession["statement"]
    certificate: str = said["certificate"]
    round_, attempt = said["ballot"]
    names = [bytes.fromhex(said["parent"]), bytes.fromhex(said["roster"])]
    fields = [*names, said["mid_change"], round_, attempt, certificate, link.data]
    message = cbor2.dumps(["application/kedge.succession.v1", *fields])
    signers = _signers(message, succession["signatures"])
    counted = [rosters[-2], rosters[-1]] if said["mid_change"] else [rosters[-1]]
    spare = 1 if link.completeness[0] == "quorum" else 0
    if not all(_are_enough(signers, roster, spare) for roster in counted):
        raise _invalid(f"too few replicas signed the succession for epoch {link.epoch}")
    expected = (parent.fingerprint, _roster_hash(rosters[-1]), link.signer)
    if (said["parent"], said["roster"], _anchor(certificate).key) != expected:
        raise _invalid(f"the succession for epoch {link.epoch} joins other identities")
    return certificate


def _are_enough(signers: set[str], roster: Json, spare: int) -> bool:
    keys = {replica["key"] for replica in roster["replicas"]}
    return bool(keys) and len(keys & signers) >= min(len(keys) // 2 + 1 + spare, len(keys))


def _follows(roster: Json, before: Json) -> bool:
    expected = (before["ledger"], before["version"] + 1, _roster_hash(before))
    return (roster["ledger"], roster["version"], roster["previous"]) == expected


def _roster_message(roster: Json) -> bytes:
    names = [bytes.fromhex(roster["ledger"]), bytes.fromhex(roster["identity"])]
    previous = roster["previous"] and bytes.fromhex(roster["previous"])
    replicas = [[one["name"], one["url"], bytes.fromhex(one["key"])] for one in roster["replicas"]]
    fields = [*names, roster["version"], previous, replicas]
    return cbor2.dumps(["application/kedge.roster.v1", *fields])


def _roster_hash(roster: Json) -> str:
    return hashlib.sha256(_roster_message(roster)).hexdigest()


def _named_roster(pem: str) -> str:
    certificate = x509.load_pem_x509_certificate(pem.encode())
    key = ed25519.Ed25519PublicKey.from_public_bytes(_anchor(pem).key)
    try:
        key.verify(certificate.signature, certificate.tbs_certificate_bytes)
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
        uris = names.value.get_values_for_type(x509.UniformResourceIdentifier)
        return next(uri for uri in uris if uri.startswith(ROSTER_NOTE)).removeprefix(ROSTER_NOTE)
    except (InvalidSignature, x509.ExtensionNotFound, StopIteration) as error:
        raise _invalid("a certificate names no roster under its own signature") from error


def _signers(message: bytes, signatures: list[Json]) -> set[str]:
    pairs = [
        (bytes.fromhex(each["key"]), bytes.fromhex(each["signature"]))
        for each in signatures[:MOST_SIGNATURES]
    ]
    return {hashlib.sha256(key).hexdigest() for key, mark in pairs if _signed(key, mark, message)}


def _signed(spki: bytes, signature: bytes, message: bytes) -> bool:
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


def _anchor(certificate: str) -> Anchor:
    return Anchor.from_pem(certificate.encode())


def _invalid(why: str) -> Rejected:
    return Rejected("succession_invalid", why)
