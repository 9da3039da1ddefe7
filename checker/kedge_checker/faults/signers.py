"""Who signed what, read from the files as docs/formats/ describes them, and not from a report."""

import hashlib
import json
import ssl
from pathlib import Path

KEY = 32
BEFORE_A_CERTIFICATES_KEY = bytes.fromhex("302a300506032b6570032100")
P256_KEY, P256_KEY_BEGINS = 91, bytes.fromhex("3059301306072a8648ce3d020106082a8648ce3d030107")
BEFORE_A_RECEIPTS_SIGNER = bytes.fromhex("3a00011170845820")
"""In CBOR: the label -70001, a list of four, and a string of 32 bytes."""


def of_certificate(path: Path) -> str:
    return _of_pem(path.read_text())


def identity(certificate: Path) -> str:
    """The fingerprint of the service's certificate."""
    key = bytes.fromhex(of_certificate(certificate))
    return hashlib.sha256(BEFORE_A_CERTIFICATES_KEY + key).hexdigest()


def of_client(certificate: Path) -> str:
    """By its state, since past a possible loss a client leaves the certificate as it is."""
    return _of_pem(json.loads(Path(f"{certificate}.state").read_text())["certificate"])


def _of_pem(text: str) -> str:
    pem = text[text.index("-----BEGIN") :]
    return _key_after(BEFORE_A_CERTIFICATES_KEY, ssl.PEM_cert_to_DER_cert(pem))


def fingerprint(certificate: Path) -> str:
    """Of a key that `kedge key new` made, as the directory gives it."""
    der = ssl.PEM_cert_to_DER_cert(certificate.read_text())
    return hashlib.sha256(der[der.index(P256_KEY_BEGINS) :][:P256_KEY]).hexdigest()


def of_snapshot(path: Path) -> str:
    """The signer of the snapshot's receipt, or nothing if the file is too damaged to name one."""
    return _key_after(BEFORE_A_RECEIPTS_SIGNER, path.read_bytes())


def _key_after(marker: bytes, data: bytes) -> str:
    return data.partition(marker)[2][:KEY].hex()
