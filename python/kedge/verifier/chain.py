"""The walk from the anchor back through its ancestors. Trust flows only backwards."""

from bisect import bisect_left
from collections import defaultdict

from kedge.verifier.formats import Anchor, Link, Rejected


def walk(anchor: Anchor, links: list[Link], seqno: int) -> list[Link]:
    """The links on the one path from `anchor` back to the epoch of `seqno`, newest first."""
    places: dict[bytes, list[int]] = defaultdict(list)
    for place, link in enumerate(links):
        places[link.hash].append(place)

    current = _anchors_link(anchor, links)
    place = places[current.hash][-1]
    path = []
    while True:
        _check_shape(current)
        path.append(current)
        if current.first <= seqno or current.previous_link is None:
            return path
        copies = places.get(current.previous_link)
        if not copies:
            replaced = any(link.signer == current.previous for link in links)
            code = "chain_forged" if replaced else "chain_gapped"
            raise Rejected(code, f"the link that epoch {current.epoch} names is not in the chain")
        parent = links[copies[0]]
        _check_parent(parent, current)
        earlier = bisect_left(copies, place)
        if not earlier:
            raise Rejected("chain_reordered", f"epoch {parent.epoch}'s link follows its child's")
        current, place = parent, copies[earlier - 1]


def _anchors_link(anchor: Anchor, links: list[Link]) -> Link:
    distinct = {link.data: link for link in links}.values()
    own = [link for link in distinct if link.signer == anchor.key]
    if not all(link.is_signed() for link in own or distinct):
        raise Rejected("chain_forged", "a link's signature is bad")
    if not own:
        raise Rejected("not_endorsed", f"the chain stops short of {anchor.fingerprint}")
    if len(own) > 1:
        raise Rejected("chain_ambiguous", "the anchor signed two different links")
    return own[0]


def _check_shape(link: Link) -> None:
    endorses_genesis = {link.epoch == 1, link.first == 1, link.previous_link is None}
    if link.epoch < 1 or not 1 <= link.first <= link.last or len(endorses_genesis) != 1:
        raise Rejected("chain_forged", f"epoch {link.epoch}'s link contradicts itself")


def _check_parent(parent: Link, child: Link) -> None:
    expected = (child.previous, child.ledger, child.epoch - 1)
    if (parent.signer, parent.ledger, parent.epoch) != expected or not parent.is_signed():
        raise Rejected("chain_forged", f"the link before epoch {child.epoch}'s is not its parent's")
    if parent.last + 1 != child.first:
        raise Rejected("chain_gapped", f"seqno {parent.last} is followed by {child.first}")
