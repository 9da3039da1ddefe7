"""`kedge-verify`: prints one JSON object, and exits with 0 if the receipt is proved, else 1."""

import argparse
import json
from dataclasses import asdict
from pathlib import Path

from kedge.verifier.formats import LONGEST_SIDECAR, Anchor, Rejected
from kedge.verifier.proof import verify_receipt


def main(arguments: list[str] | None = None) -> int:
    parser = argparse.ArgumentParser(prog="kedge-verify", description="Verifies a receipt offline.")
    parser.add_argument("--identity", type=_read, required=True, help="today's service.pem")
    parser.add_argument("--chain", type=_read, help="for a receipt saved under an earlier identity")
    parser.add_argument("receipt", type=_read)
    given = parser.parse_args(arguments)
    try:
        anchor = Anchor.from_pem(given.identity)
        proven = verify_receipt(anchor, given.receipt, given.chain)
    except Rejected as error:
        print(json.dumps({"error": {"code": error.code, "message": error.message}}))
        return 1
    shown = {"leaf": proven.leaf.hex(), "transaction": proven.transaction}
    print(json.dumps(asdict(proven) | shown | {"anchor": anchor.fingerprint}))
    return 0


def _read(name: str) -> bytes:
    """Reads just enough of a huge file for it to be refused as too long."""
    try:
        with Path(name).open("rb") as file:
            return file.read(LONGEST_SIDECAR + 1)
    except OSError as error:
        raise argparse.ArgumentTypeError(str(error)) from error
