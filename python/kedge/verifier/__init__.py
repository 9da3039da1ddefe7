"""An auditor's verifier of receipts and chains, written from docs/formats/signed.md alone.

It shares no code with the service.
"""

from kedge.verifier.formats import Anchor, Rejected
from kedge.verifier.proof import Proven, verify_receipt

__all__ = ["Anchor", "Proven", "Rejected", "verify_receipt"]
