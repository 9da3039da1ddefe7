"""What a caller holds between runs, and how that changes when the files do. There is no I/O here.

The Rust client shares the format, which docs/formats/client-files.md describes.
"""

from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from operator import itemgetter
from typing import NamedTuple, Self

from kedge.identity import CANNOT_FOLLOW, Identity, identity_in
from kedge.model import Checkpoint, Json

if not CANNOT_FOLLOW:
    from kedge.verifier import statements

MOST_EARLIER = 256
NO_PINS: Json = {"roster": None, "policy": None, "parent": None, "keepers": None}


class Certificate(NamedTuple):
    """What the certificate's file holds."""

    identity: Identity
    crossed: Json | None
    """The loss on the way to it that no person has accepted."""
    published: Json | None = None
    """Its line in the list of those that an operator has put there."""
    is_decided: bool = False
    """Whether he did so in this very folder, and not in a copy's original."""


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
    published: Json | None = None
    """The last that was taken as a decision. In a copy of the folder it is none."""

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

    def has_held(self, identity: str) -> bool:
        return identity == self.identity or identity in self.earlier

    def meeting(self, certificate: Certificate) -> Self:
        """With the certificate that its file holds taken in. A deployment may have copied it there,
        so it is nobody's decision. A client that can follow finds its own way to a new one."""
        in_file, crossed, published, is_decided = certificate
        found = in_file.fingerprint
        is_met = found in (self.identity, self.replaces, self.supplied)
        is_new = not is_met and found not in self.earlier
        met = replace(self.entering(in_file), supplied=found, decided_epoch=in_file.epoch)
        if is_new and is_decided and not crossed:
            met = replace(met, checkpoint=None, unproved=frozenset(), halted=None, crossed=None)
            return replace(met, decisions=self.decisions + 1, published=published)
        if self.certificate:
            can_follow = self.anchor.names_roster and _ledger(self.anchor) == _ledger(in_file)
            if is_met or (is_new and can_follow and not in_file.is_before(self.anchor)):
                return self
        return replace(met, crossed=self.crossed or crossed) if is_new else met

    def entering(self, anchor: Identity) -> Self:
        is_new = self.identity not in (anchor.fingerprint, *self.earlier)
        earlier = [self.identity, *self.earlier][:MOST_EARLIER] if is_new else self.earlier
        entered = replace(self, identity=anchor.fingerprint, certificate=anchor.pem)
        if not self.roster or self.roster["ledger"] != _ledger(anchor):
            entered = replace(entered, **NO_PINS)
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

        earlier, later = (self.pins, pins) if rank(pins) > rank(self.pins) else (pins, self.pins)

        def own(name: str) -> list[Json]:
            both = later[name], earlier[name]
            return [it for it in both if it and it["identity"] == self.identity]

        # A later roster may come from a node that withholds the keepers or the policy.
        keepers = max(own("keepers"), key=itemgetter("version"), default=None)
        # What the keepers signed outranks any version that replicas gave before those were known.
        listed = None
        if keepers and not CANNOT_FOLLOW:
            listed = statements.hash_of(statements.keeper_list(keepers))
        policy = max(
            own("policy"), key=lambda it: (it["roster"] == listed, it["version"]), default=None
        )
        return replace(self, **{**later, "keepers": keepers, "policy": policy})


def _ledger(identity: Identity) -> str | None:
    return identity.minted_for[0] if identity.minted_for else None


def newest(*checkpoints: Checkpoint | None) -> Checkpoint | None:
    return max((each for each in checkpoints if each), default=None)


def checkpoint_from(found: Json | None) -> Checkpoint | None:
    return (int(found["seqno"]), str(found["root"])) if found else None


def checkpoint_to(checkpoint: Checkpoint | None) -> Json | None:
    return {"seqno": checkpoint[0], "root": checkpoint[1]} if checkpoint else None
