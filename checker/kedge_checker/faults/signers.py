"""Who signed what, read from the files as docs/formats/ describes them, and not from a report."""

import ssl
from pathlib import Path

KEY = 32
BEFORE_A_CERTIFICATES_KEY = bytes.fromhex("302a300506032b6570032100")
BEFORE_A_RECEIPTS_SIGNER = bytes.fromhex("3a00011170845820")
"""In CBOR: the label -70001, a list of four, and a string of 32 bytes."""


def of_certificate(path: Path) -> str:
    return _key_after(BEFORE_A_CERTIFICATES_KEY, ssl.PEM_cert_to_DER_cert(path.read_text()))


def of_snapshot(path: Path) -> str:
    """The signer of the snapshot's receipt, or nothing if the file is too damaged to name one."""
    return _key_after(BEFORE_A_RECEIPTS_SIGNER, path.read_bytes())


def _key_after(marker: bytes, data: bytes) -> str:
    return data.partition(marker)[2][:KEY].hex()
