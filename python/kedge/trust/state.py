"""What a caller holds between runs, and how that changes when the files do. There is no I/O here.

The Rust client shares the format, which docs/formats/client-files.md describes.
"""

from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from operator import itemgetter
from typing import NamedTuple, Self

from kedge.identity import Identity, identity_in
from kedge.model import Checkpoint, Json

MOST_EARLIER = 256
NO_PINS: Json = {"roster": None, "policy": None, "parent": None, "keepers": None}


class Certificate(NamedTuple):
    """What the certificate's file holds."""

    identity: Identity
    crossed: Json | None
    """The loss on the way to it that no person has accepted."""


@dataclass(frozen=True)
class State:
    identity: str
    certificate: str | None = None
    """`None` only as release 0.2.0 writes the file, dropping the fields that it does not know."""
    replaces: str | None = None
    supplied: str | None = None
    roster: Json | None = None
    policy: Json | None = None
    parent: Json | None = None
    keepers: Json | None = None
    checkpoint: Checkpoint | None = None
    unproved: frozenset[Checkpoint] = frozenset()
    """Those whose proof could not be read. Each stays until it is proved, or a person decides."""
    decisions: int = 0
    earlier: list[str] = field(default_factory=list)
    decided_epoch: int | None = None
    began_after: int | None = None
    """What the identity that was followed to is known to share with its pinned parent."""
    follow: str | None = None
    halted: Json | None = None
    """A call has halted on a listed node's word of a successor, so this identity has ended."""
    crossed: Json | None = None
    """The first possible loss that a client has followed by proof, and no person has accepted."""

    @classmethod
    def from_json(cls, found: Json) -> Self:
        """A certificate that is not the identity's is left out, as release 0.2.0 leaves it."""
        known: Json = dict(found, earlier=found.get("earlier") or [])
        # Earlier releases stored one that is unproved as `owed`.
        unproved = map(checkpoint_from, [*(found.get("unproved") or []), known.pop("owed", None)])
        known["unproved"] = frozenset(each for each in unproved if each)
        known["checkpoint"] = checkpoint_from(found.get("checkpoint"))
        state = cls(**known)
        with suppress(OSError, ValueError):
            if state.anchor.fingerprint == state.identity:
                return state
        return replace(state, certificate=None)

    def to_json(self) -> Json:
        checkpoints = {
            "checkpoint": checkpoint_to(self.checkpoint),
            "unproved": [checkpoint_to(each) for each in sorted(self.unproved)],
        }
        return asdict(self) | checkpoints

    @property
    def pins(self) -> Json:
        return {name: getattr(self, name) for name in NO_PINS}

    @property
    def anchor(self) -> Identity:
        return identity_in(self.certificate or "")

    def meeting(self, certificate: Certificate, is_apart: bool) -> Self:
        """With the certificate that its file holds taken in. An older one is nobody's decision, nor
        is one that a program has followed to. A state that `is_apart` finds its own way."""
        in_file, crossed = certificate
        found = in_file.fingerprint
        was_left = found in (self.replaces, self.supplied)
        if self.certificate:
            if was_left or (
                is_apart and self.anchor.names_roster and self.anchor.is_before(in_file)
            ):
                return self
            if found == self.identity:
                return self if crossed or is_apart else replace(self, crossed=None)
        met = replace(self.entering(in_file), supplied=found, decided_epoch=in_file.epoch)
        if found == self.identity or was_left or found in self.earlier:
            return met
        minted, ledger = in_file.minted_for, self.roster and self.roster["ledger"]
        is_same_ledger = minted and minted[0] == ledger
        if in_file.is_before(self.anchor) if self.certificate else is_same_ledger:
            return met
        if crossed:
            return replace(met, crossed=crossed)
        forgotten = replace(met, checkpoint=None, unproved=frozenset(), halted=None, crossed=None)
        decided = replace(forgotten, decisions=self.decisions + 1)
        return decided if is_same_ledger else replace(decided, **NO_PINS)

    def entering(self, anchor: Identity) -> Self:
        is_new = self.identity not in (anchor.fingerprint, *self.earlier)
        earlier = [self.identity, *self.earlier][:MOST_EARLIER] if is_new else self.earlier
        entered = replace(self, identity=anchor.fingerprint, certificate=anchor.pem)
        # An older certificate had led away from it, and the checkpoints have stayed.
        if self.halted and self.halted["claimed"] == anchor.fingerprint in self.earlier:
            entered = replace(entered, halted=None)
        began_after = self.began_after if self.identity == anchor.fingerprint else None
        return replace(entered, replaces=None, earlier=earlier, began_after=began_after)

    def merging(self, theirs: Self, before: Self | None) -> Self:
        """With what another process has stored in place of `before` taken in."""
        if theirs.decisions == self.decisions:
            unstored = self.unproved - before.unproved if before else self.unproved
            theirs = replace(theirs, unproved=theirs.unproved | unstored)
        merged = self
        is_behind = theirs.identity in self.earlier and self.identity not in theirs.earlier
        if (theirs.decisions, theirs.identity) == (self.decisions, self.identity):
            # Two that each kept their own fields would rewrite the file in turn for ever.
            checkpoint = newest(self.checkpoint, theirs.checkpoint)
            halted = theirs.halted or self.halted
            merged = replace(theirs.pinning(self.pins), checkpoint=checkpoint, halted=halted)
        elif (theirs.decisions, not is_behind) > (self.decisions, False):
            merged = theirs
        return replace(merged, follow=theirs.follow or self.follow)

    def pinning(self, pins: Json) -> Self:
        """With `pins`, unless they are another identity's or older."""

        def rank(pins: Json) -> tuple[int, ...]:
            roster, policy = pins["roster"], pins["policy"]
            if not roster or roster["identity"] != self.identity:
                return ()
            return roster["version"], policy["version"] if policy else -1

        # A later roster may come from a node that withholds the keepers, or from an older client.
        lists = [
            it for it in (self.keepers, pins["keepers"]) if it and it["identity"] == self.identity
        ]
        pinned = replace(self, **pins) if rank(pins) > rank(self.pins) else self
        return replace(pinned, keepers=max(lists, key=itemgetter("version"), default=None))


def newest(*checkpoints: Checkpoint | None) -> Checkpoint | None:
    return max((each for each in checkpoints if each), default=None)


def checkpoint_from(found: Json | None) -> Checkpoint | None:
    return (int(found["seqno"]), str(found["root"])) if found else None


def checkpoint_to(checkpoint: Checkpoint | None) -> Json | None:
    return {"seqno": checkpoint[0], "root": checkpoint[1]} if checkpoint else None
