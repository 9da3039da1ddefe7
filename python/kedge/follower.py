"""The conversation in which a bank learns from one node where the service has gone, by "Following"
in docs/formats/succession.md. It has no I/O and no clock of its own.

Nothing that a node says is believed unless it is signed. Only a node that is open can stop a bank.
"""

import json
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache, partial

from kedge.errors import Halted
from kedge.model import Checkpoint, Json
from kedge.sharing import shared
from kedge.transport import Answered, NotSent, Response
from kedge.verifier import Anchor, Rejected
from kedge.verifier.checkpoint import holds, prefixes, verified
from kedge.verifier.formats import MALFORMED, Link
from kedge.verifier.succession import Followed, loss_in, verify

Ask = Callable[[str], Response]
"""GETs a path from the node."""

FOR_GOOD = ("unknown_key", "forbidden", "not_found")
NEAR = 1 << 20
"""A proof from further back might wait for the archive, and with it a first payment."""
MOST_OWED = 16
"""A node that leaves more than so many checkpoints unproved does not pass at all."""


@dataclass(frozen=True)
class Proved:
    newest: Checkpoint | None
    """What the identity signed just now."""
    owed: frozenset[Checkpoint]
    """Those whose proofs need a segment that is out of reach. Payments and a change of identity
    wait for them, and nothing else does."""


def trace(ask: Ask, held: Anchor, pins: Json, is_vouched: bool) -> Followed | None:
    """Where the node's lineage leads. None from a node under `held` that has none to give."""
    response = ask(f"/v1/succession?from={held.fingerprint}")
    if response.code == "not_found" and pins.get("parent") and not is_vouched:
        # The operators may have abandoned `held`, and recovered its parent again.
        response = ask(f"/v1/succession?from={pins['parent']['roster']['identity']}")
    if response.code and is_vouched:
        return None
    if response.code == "not_found":
        why = f"the node knows of nothing that leads from identity {held.fingerprint} to its own"
        raise _if_open(ask, Halted("succession_invalid", why, None))
    lineage = _json(response, "certificate")
    try:
        case = response.body, held.pem, json.dumps(pins)
        return shared(case, partial(_verify, *case))
    except Rejected as why:
        # A replica that has just started may not have its rosters yet.
        if is_vouched and not lineage.get("links") and not pins.get("roster"):
            return None
        own = anchor_in(lineage)
        halted = Halted(why.code, why.message, own.fingerprint if own else None, loss_in(why))
        with suppress(*MALFORMED):
            links = [Link.read(bytes.fromhex(link)) for link in lineage["links"]]
            halted.is_drill = any(link.completeness[0] == "drill" for link in links)
        raise _if_open(ask, halted) from why


def passes(ask: Ask, identity: str, successor: Followed) -> bool:
    """Whether `successor` is `identity`, has come by way of it, or has superseded it."""
    own = Anchor.from_pem(successor.certificate.encode())
    if identity in (own.fingerprint, *successor.superseded):
        return True
    response = ask(f"/v1/succession?from={identity}")
    return response.code != "not_found" and bool(_json(response, "certificate").get("links"))


def check_objections(
    ask: Ask, successor: Followed, objection: str | None, parent_commits: bool
) -> None:
    """Raises if something keeps a bank from an approved successor, whatever its history holds."""
    if successor.halt and parent_commits:
        raise NotSent(
            "an approved recovery has opened, but the identity that is held still commits"
        )
    if successor.halt and objection:
        why = f"{successor.halt.message}. It is not followed: {objection}"
        claimed = Anchor.from_pem(successor.certificate.encode()).fingerprint
        raise _if_open(ask, Halted(successor.halt.code, why, claimed, loss_in(successor.halt)))


def prove(
    ask: Ask, anchor: Anchor, seen: Collection[Checkpoint], successor: Followed | None
) -> Proved:
    """Has the node show that `anchor` is open, and that its history holds all that was `seen`."""
    if successor and not seen:
        check_objections(ask, successor, "this caller has no checkpoint", parent_commits=False)
    newest, owed = None, []
    for checkpoint in sorted(seen):
        response = ask(f"/v1/checkpoint?from={checkpoint[0]}")
        if response.code == "history_unread":
            owed.append(checkpoint)
            continue
        if response.code == "unknown_key" and successor:
            unlisted = "it does not list this caller's key, which may have been lost too"
            check_objections(ask, successor, unlisted, parent_commits=False)
        if response.code not in ("history_diverged", "bad_request"):
            newest = signed_in(response, anchor)
            if holds(newest, checkpoint, response.json().get("proof", [])):
                continue
        why = f"the service's history does not hold seqno {checkpoint[0]} as this caller saw it"
        loss = successor.halt if successor else None
        if loss and loss.code == "loss_accepted":
            why = f"{loss.message}. It is not followed: {why}"
            raise Halted(loss.code, why, anchor.fingerprint, loss_in(loss))
        raise Halted("history_diverged", why, anchor.fingerprint)
    # A recovery from a mirror's snapshot leaves a hole, and the bank's last payment lies in it.
    # No proof will ever come, and the bank would be told to try again for ever.
    if owed and (successor or len(owed) > MOST_OWED):
        raise unread(owed[0][0], anchor.fingerprint)
    return Proved(newest if seen else signed_in(ask("/v1/checkpoint"), anchor), frozenset(owed))


def shortfall(
    ask: Ask, anchor: Anchor, seen: Collection[Checkpoint], earlier: Collection[Checkpoint]
) -> tuple[str, int | None] | None:
    """None if the history holds all that was `seen`. Otherwise what it lacks, or may, and the last
    seqno before that which it is proved to hold."""

    def is_held(checkpoint: Checkpoint) -> bool | None:
        try:
            return None if prove(ask, anchor, [checkpoint], None).owed else True
        except Halted as halted:
            return False if halted.code == "history_diverged" else None
        except Answered as refusal:
            if refusal.response.code not in FOR_GOOD:
                raise
            return None

    for unproved in sorted(seen):
        if answer := is_held(unproved):
            continue
        kept, left = None, sorted(it for it in {*seen, *earlier} if it[0] < unproved[0])
        while left:
            middle = len(left) // 2
            if found := is_held(left[middle]):
                kept = left[middle][0]
            left = left[:middle] if found is False else left[middle + 1 :]
        lacks = "the service's history does not hold"
        if answer is None:
            lacks = "the node has not shown that it holds"
        return f"{lacks} seqno {unproved[0]} as this caller saw it", kept
    return None


def before(ask: Ask, anchor: Anchor, first: int) -> list[Checkpoint]:
    """Some checkpoints of this history from before `first`, for a caller that has no others.

    One proof reaches back only to the last power of two. If that is near, a loss may well take it
    too, so a second proof begins just before it.

    Fails only if the node may yet answer. The caller must then ask again before it stores `first`,
    since it never will afterwards, and would date any loss of that checkpoint from seqno 0.
    """
    found: list[Checkpoint] = []
    if last := next((it for it in range(first - 1, 0, -1) if it.bit_count() > 1), None):
        further = (1 << last.bit_length() - 1) - 1
        for old in [last, further] if further > 1 and last - further <= NEAR else [last]:
            response = ask(f"/v1/checkpoint?from={old}")
            # No first payment waits for the archive.
            if response.code in ("history_unread", "history_diverged", "bad_request", *FOR_GOOD):
                continue
            with suppress(Halted):
                newest = signed_in(response, anchor)
                found += prefixes(newest, old, response.json().get("proof", []))
    return found


def unread(seqno: int, identity: str) -> Halted:
    why = (
        f"the service cannot read seqno {seqno}, so nothing proves that it still holds what this "
        "caller was told. If that part of the ledger can be brought back, as when the archive is "
        "only out of reach, try again then"
    )
    return Halted("history_unread", why, identity)


def signed_in(response: Response, anchor: Anchor) -> Checkpoint:
    """The checkpoint in an answer to `GET /v1/checkpoint`."""
    signed = _json(response, "signed")["signed"]
    try:
        return verified(bytes.fromhex(signed), anchor)
    except Rejected as why:
        raise Halted(why.code, why.message, anchor.fingerprint) from why


def anchor_in(lineage: Json) -> Anchor | None:
    with suppress(Rejected, *MALFORMED):
        return Anchor.from_pem(lineage["certificate"].encode())
    return None


@lru_cache(maxsize=4)
def _verify(lineage: bytes, held: str, pins: str) -> Followed:
    """Every node gives the same lineage, and a long one has many signatures."""
    return verify(json.loads(lineage), held, json.loads(pins))


def _json(response: Response, field: str) -> Json:
    if response.code:
        raise Answered(response)
    with suppress(*MALFORMED):
        if response.status == 200 and isinstance((found := response.json())[field], str):
            return found
    raise NotSent(f"it is no Kedge node: HTTP status {response.status}")


def _if_open(ask: Ask, halted: Halted) -> Exception:
    """A closed node may lack the newest roster, or be under an identity that never opens."""
    response = ask("/v1/checkpoint")
    if response.code not in FOR_GOOD:
        _json(response, "signed")
    return halted
