"""From an anchor, a receipt and perhaps a sidecar to a proven transaction."""

from dataclasses import dataclass

from scitt_cose import merkle

from kedge.model import Json
from kedge.verifier.authorship import author_of
from kedge.verifier.chain import walk
from kedge.verifier.formats import KINDS, Anchor, Receipt, Rejected, Sidecar, is_signed
from kedge.verifier.transactions import kind_of, transaction


@dataclass(frozen=True)
class Proven:
    """`leaf` is the transaction at `seqno` in the anchor's ledger."""

    seqno: int
    kind: str
    leaf: bytes
    chain_links: int
    signed_by: str | None = None
    """The fingerprint of the key that signed it, if the receipt shows that."""

    @property
    def transaction(self) -> Json:
        return transaction(self.leaf) | ({"signed_by": self.signed_by} if self.signed_by else {})


def verify_receipt(anchor: Anchor, receipt: bytes, chain: bytes | None = None) -> Proven:
    """Raises `Rejected` unless `receipt` is proved under `anchor`, directly or through `chain`."""
    claimed = Receipt.read(receipt)
    root = _root(claimed, claimed.size, claimed.path)
    if root is None or not is_signed(receipt, claimed.signer, root):
        raise Rejected("receipt_invalid", "the signature does not cover this transaction")
    links, path = 0, claimed.path
    if claimed.signer != anchor.key:
        if chain is None:
            raise Rejected("not_endorsed", "another identity signed the receipt; give its chain")
        sidecar = Sidecar.read(chain)
        # A retired key's own path proves nothing.
        links, path = _prove_through(anchor, claimed, sidecar), sidecar.path
    shown = claimed.authorship
    author = None if shown is None else author_of(claimed.leaf, path, shown)
    return Proven(claimed.seqno, kind_of(claimed.leaf), claimed.leaf, links, author)


def _prove_through(anchor: Anchor, receipt: Receipt, sidecar: Sidecar) -> int:
    leaf_hash = bytes.fromhex(merkle.leaf_hash(receipt.leaf.hex()))
    if sidecar.seqno != receipt.seqno:
        raise Rejected("sidecar_foreign", f"the sidecar is for another seqno {sidecar.seqno}")
    if sidecar.leaf_hash != leaf_hash:
        why = "the sidecar has another transaction at this seqno, so a recovery lost the receipt's"
        raise Rejected("sidecar_foreign", why)
    path = walk(anchor, sidecar.links, receipt.seqno)
    signer = (receipt.epoch + 1, receipt.signer, receipt.ledger)
    # A receipt that was fetched just before a loss signs a lost tree, even for a kept leaf.
    is_evidence = KINDS[receipt.leaf[8]] == "evidence"
    least = receipt.size if is_evidence else 0
    has_reigned = any(
        (link.epoch, link.previous, link.ledger) == signer and link.last >= least for link in path
    )
    is_replaced = any(link.epoch == receipt.epoch for link in path)
    if not has_reigned and (is_evidence or not is_replaced):
        raise Rejected("not_endorsed", "the chain does not endorse the receipt's signer")
    # A retired key may be stolen, so the leaf must also lie under a root that the anchor fixes.
    oldest = path[-1]
    covered = oldest.first <= receipt.seqno <= oldest.last
    if not covered or _root(receipt, oldest.last, sidecar.path) != oldest.root:
        raise Rejected("not_endorsed", "the transaction is not under its epoch's endorsed root")
    if not has_reigned:
        why = (
            "the ledger holds this transaction, but the receipt's signer is not among its "
            "identities, as when the operators have superseded it. Fetch the receipt again"
        )
        raise Rejected("signer_abandoned", why)
    return len(path)


def _root(receipt: Receipt, size: int, path: list[bytes]) -> bytes | None:
    nodes = [node.hex() for node in path]
    root = merkle.root_from_inclusion_proof(receipt.leaf.hex(), receipt.seqno - 1, size, nodes)
    return None if root is None else bytes.fromhex(root)
