"""From a proven transaction to its author's signature (docs/formats/orders.md)."""

import hashlib
from dataclasses import dataclass
from typing import Self

import cbor2
from scitt_cose import merkle

from kedge.verifier.formats import MALFORMED, MARK, Rejected, fixed, require, uint
from kedge.verifier.statements import is_signed_by
from kedge.verifier.transactions import SALT_BYTES, TIME_BYTES, item_of

DOMAIN = "application/kedge.order.v1"
ORDER_KIND = MARK + 14
LONGEST_ORDER, LATEST = 2304, 253_402_300_799_999


@dataclass(frozen=True)
class SignedOrder:
    """An order with a signature that nobody has checked yet."""

    message: bytes
    items: int
    root: bytes
    key: bytes
    signature: bytes

    @classmethod
    def read(cls, data: bytes) -> Self:
        require(len(data) <= LONGEST_ORDER, "the order is too long")
        *fields, key, signature = cbor2.loads(data)
        ledger, imported, drill, atomic, items, root, signed, expires, previous = fields
        for each in (imported, previous):
            require(each is None or bool(fixed(each, 32)), "a hash is malformed")
        require(type(drill) is type(atomic) is bool, "a flag is malformed")
        require(type(key) is type(signature) is bytes, "the signature is malformed")
        require(bool(fixed(ledger, 16)) and uint(items, 16) > 0, "the order has no items")
        require(max(uint(signed), uint(expires)) <= LATEST, "a time is out of range")
        require(cbor2.dumps([*fields, key, signature]) == data, "it is not in its one encoding")
        return cls(cbor2.dumps([DOMAIN, *fields]), items, fixed(root, 32), key, signature)

    def author(self) -> str | None:
        """The fingerprint of the key that has signed it."""
        is_signed = is_signed_by(self.key, self.signature, self.message)
        return hashlib.sha256(self.key).hexdigest() if is_signed else None


def author_of(leaf: bytes, path: list[bytes], authorship: list[object]) -> str:
    """Who signed `leaf`, which `path` has proved."""
    try:
        return _author(leaf, path, *authorship)
    except MALFORMED as error:
        why = f"the receipt does not show who signed its transaction: {error}"
        raise Rejected("receipt_invalid", why) from error


def _author(leaf: bytes, path: list[bytes], *authorship: object) -> str:
    order_leaf, order_path, index, salt, item_path = authorship
    if not isinstance(order_leaf, bytes) or order_leaf[8] != ORDER_KIND:
        raise ValueError("the order's leaf is malformed")
    own, body = int.from_bytes(order_leaf[:8]), order_leaf[9 : -SALT_BYTES - TIME_BYTES]
    leaves, order = int.from_bytes(body[:2], "little"), SignedOrder.read(body[34:])
    # An earlier leaf lies under a left sibling in the transaction's path, in every tree.
    size = 2 ** len(_hashes(order_path))
    top = _root(order_leaf, (own - 1) % size, size, order_path)
    is_covered = own > 0 and 0 < int.from_bytes(leaf[:8]) - own <= leaves
    require(is_covered and top in path, "the ledger does not have that order before it")
    item = fixed(salt, SALT_BYTES) + item_of(leaf)
    is_listed = _root(item, uint(index, 16), order.items, item_path) == order.root
    require(is_listed, "the order does not sign it")
    author = order.author()
    if not author:
        raise ValueError("the order's signature does not verify")
    return author


def _root(leaf: bytes, index: int, size: int, path: object) -> bytes | None:
    root = merkle.root_from_inclusion_proof(leaf.hex(), index, size, _hashes(path))
    return None if root is None else bytes.fromhex(root)


def _hashes(path: object) -> list[str]:
    if not isinstance(path, list):
        raise TypeError("a path is no list")
    return [fixed(node, 32).hex() for node in path]
