"""What a thief can sign with the keys of a test's own replicas."""

import datetime
import ipaddress

import cbor2
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives import serialization as form
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from kedge.verifier import statements
from kedge.verifier.statements import hash_of

raw, new_key = bytes.fromhex, Ed25519PrivateKey.generate


def spki(key):
    return key.public_key().public_bytes(form.Encoding.DER, form.PublicFormat.SubjectPublicKeyInfo)


def signed(message, statement, keys):
    def by(key):
        how = [] if isinstance(key, Ed25519PrivateKey) else [ec.ECDSA(hashes.SHA256())]
        return {"key": spki(key).hex(), "signature": key.sign(message(statement), *how).hex()}

    return {"statement": statement, "signatures": [*map(by, keys)]}


def envelope(kind, key, *fields):
    head, body = cbor2.dumps({1: -8, 3: f"application/kedge.{kind}.v1"}), cbor2.dumps(fields)
    signature = key.sign(cbor2.dumps(["Signature1", head, b"", body]))
    return cbor2.dumps(cbor2.CBORTag(18, [head, {}, body, signature])).hex()


def certificate(subject, key, issuer, name):
    def named(text):
        return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, text)])

    span = datetime.datetime(2000, 1, 1), datetime.datetime(2100, 1, 1)
    made = x509.CertificateBuilder(
        named("Kedge service"), named(subject), key.public_key(), 1, *span
    )
    made = made.add_extension(x509.SubjectAlternativeName([name]), False)
    made = made.add_extension(x509.BasicConstraints(key is issuer, None), True)
    return made.sign(issuer, None).public_bytes(form.Encoding.PEM).decode()


def own_operators(roster, replicas):
    """A policy that the `replicas` sign, and a plan that its operators approve."""
    identity, strangers = roster["identity"], [new_key(), new_key()]
    policy = {"identity": identity, "version": 9, "roster": hash_of(statements.roster(roster))}
    policy |= {"banks_follow": "approved", "needed": 2, "spares": []}
    policy["operators"] = sorted(hash_of(spki(it)) for it in strangers)
    plan = {"onto": roster["replicas"], "sites": {}, "sites_needed": None, "floor": None}
    plan |= {"disks_intact": False, "accept_loss_after": None, "without_archive": False}
    plan |= {"supersedes": [], "banks_follow": "approved"}
    approval = {"identity": identity, "version": 9, "plan": hash_of(statements.plan(plan))}
    return {
        "policies": [signed(statements.policy, policy, replicas)],
        "plans": [{"plan": plan, "approval": signed(statements.approval, approval, strangers)}],
    }


def true_plan(saved):
    """The same from the file of a plan that the true operators approved."""
    plan = saved["plan"]["recovery"]
    said = {name: saved[name] for name in ("identity", "version")}
    said["plan"] = hash_of(statements.plan(plan))
    return {
        "plans": [
            {"plan": plan, "approval": {"statement": said, "signatures": saved["signatures"]}}
        ]
    }


def made_up(lineage, end, replicas):
    """A successor under the last plan of `lineage`, which the `replicas` say has opened.

    Gives its HTTPS certificate for the first of them, and a reply with its lineage and checkpoint.
    """
    key, roster = new_key(), lineage["rosters"][-1]["statement"]
    first = roster | {"identity": hash_of(spki(key)), "version": roster["version"] + 1}
    first["previous"] = hash_of(statements.roster(roster))
    name = x509.UniformResourceIdentifier(f"urn:kedge:roster:{hash_of(statements.roster(first))}")
    pem = certificate("Kedge service", key, key, name)
    approval = statements.approval(lineage["plans"][-1]["approval"]["statement"])
    opened = {"approval": hash_of(approval), "certificate": pem}
    before = x509.load_pem_x509_certificate(lineage["certificate"].encode()).public_key()
    ledger, tree = raw(roster["ledger"]), (end["seqno"], raw(end["root"]))
    link = key.public_key().public_bytes_raw(), ledger, 1, before.public_bytes_raw(), 1, *tree
    onward = {
        "certificate": pem,
        "links": [envelope("endorsement", key, *link, None, ["quorum", 5, 5])],
        "rosters": [*lineage["rosters"], signed(statements.roster, first, [])],
        "opened": [signed(statements.opened, opened, replicas)],
        "signed": envelope("checkpoint", key, ledger, 1, *tree),
    }
    address = x509.IPAddress(ipaddress.ip_address("127.0.0.1"))
    return certificate("Kedge replica", replicas[0], key, address), lineage | end | onward
