"""What this caller believes of the service: its identity, its pins, and what it committed.

- The identity changes only by a proved lead, or because the files did.
- Once a signed succession has verified, no node is trusted under its parent again.
- Once a call has halted on a listed node's word of a successor, no node passes under the parent.
"""

import logging
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Literal

from kedge.errors import Halted
from kedge.identity import Identity, identity_in
from kedge.model import Checkpoint, Json
from kedge.trust.folder import Folder, Ticket
from kedge.trust.state import newest

if TYPE_CHECKING:
    from kedge.verifier.succession import Followed

Rank = Literal["replica", "spare", "other"]

GOES_ON = (
    "%s. This client lost nothing and goes on, but one that starts on these files halts until a "
    "person runs `kedge follow --once --accept %s`"
)


@dataclass(frozen=True)
class Held:
    """What a node is checked against. `given` are the `checkpoints` that a loss must have kept."""

    identity: Identity
    pins: Json
    ticket: Ticket
    checkpoints: frozenset[Checkpoint]
    given: frozenset[Checkpoint]
    objection: str | None
    """Why no approved successor is followed."""
    stop: Halted | None
    """Why no node passes under `identity`."""
    successor: "Followed | None"
    handed: str | None
    """Another identity that the certificate's file holds. Only a way through it is taken."""


class Trust:
    def __init__(self, folder: Folder) -> None:
        self.folder = folder
        # A successor that has verified and is not adopted yet, and the era in which that holds.
        self._lead: tuple[Followed, int] | None = None

    def newest(self) -> Identity:
        """The identity under which nodes are believed, which may not be adopted yet."""
        signed = self.successor()
        return identity_in(signed.certificate) if signed else self.folder.state.anchor

    def claim(self) -> Checkpoint | None:
        """The newest checkpoint that the bank was given, which nodes note for a dry run."""
        return newest(self.folder.own, self.folder.recorded)

    def lacks(self, versions: tuple[int, int]) -> bool:
        """Whether a node with these of the policy and the keepers has something more to pin."""
        state = self.folder.state
        return any(
            version > (pin["version"] if pin and pin["identity"] == state.identity else -1)
            for version, pin in zip(versions, (state.policy, state.keepers), strict=True)
        )

    def keeper_list(self) -> Json | None:
        """The newest identity's."""
        listed = (self.successor() or self.folder.state).keepers
        return listed if listed and listed["identity"] == self.newest().fingerprint else None

    def keepers(self) -> list[str]:
        """The URLs of the newest identity's keepers."""
        if listed := self.keeper_list():
            return [keeper["url"] for keeper in listed["keepers"]]
        return list(self.newest().keeper_urls)

    def has_crossed(self, epoch: int) -> bool:
        """Whether the loss that began `epoch` was followed by proof, and not by a decision."""
        decided = self.folder.state.decided_epoch
        return decided is not None and decided < epoch

    def listed(self) -> dict[Rank, list[Json]]:
        state, lead = self.folder.state, self._onward()
        replicas = list(lead.roster["replicas"]) if lead else []
        if state.roster and not self.successor():
            replicas += state.roster["replicas"]
        return {"replica": replicas, "spare": state.policy["spares"] if state.policy else []}

    def rank(self, key: str) -> Rank:
        listed = self.listed().items()
        return next(
            (rank for rank, nodes in listed if key in [one["key"] for one in nodes]), "other"
        )

    def rules_out(self, key: str) -> bool:
        """Whether a roster is known, and lists no replica with this key."""
        return bool(self.listed()["replica"]) and self.rank(key) != "replica"

    def remember(self, ended: Ticket, url: str, halted: Halted) -> None:
        """Stores a halt that ends the identity which is held, before the caller is told of it.

        A bank halts at a recovery onto the spares. The lost replicas return while the spares are
        out of reach, and reopen. The bank pays there, into a ledger that nobody else has.
        """
        folder = self.folder
        stop = {"claimed": halted.claimed, "loss": halted.loss, "why": f"{url} has said so before"}
        with folder.updating():
            if ended.is_for(folder.ticket(folder.era)) and not folder.state.halted:
                folder.change_to(replace(folder.state, halted=stop))

    def held(self) -> Held:
        """What is believed, after another look at the files."""
        self.folder.refresh()
        with self.folder.lock:
            return self._held()

    def learn(self, held: Held, followed: "Followed") -> None:
        """Takes what a lineage from `held` has verified, short of adopting a successor."""
        folder = self.folder
        with folder.lock:
            if held.identity != folder.state.anchor:
                return
            identity, signed = identity_in(followed.certificate), self.successor()
            if identity == held.identity:
                folder.state = folder.state.pinning(followed.pins)
            elif not signed or signed.roster["version"] < followed.roster["version"]:
                folder.era += not followed.halt and identity != self.newest()
                self._lead = followed, folder.era

    def stay(self, held: Held, owed: frozenset[Checkpoint]) -> int | None:
        """Takes a check under the identity that is held. None if the service has moved on."""
        folder = self.folder
        with folder.lock:
            if folder.era != held.ticket.era or self.successor():
                return None
            unproved = (folder.state.unproved - held.checkpoints) | owed
            folder.state = replace(folder.state, unproved=unproved)
        folder.refresh()
        return held.ticket.era

    def adopt(self, held: Held, followed: "Followed", loss: Json | None) -> int | None:
        """Stops the parent's replies, then reads the checkpoints, then checks that each was proved.

        Replies stop because they need the locks that are held here. If a check fails they go on.
        """
        folder, identity = self.folder, identity_in(followed.certificate)
        with folder.updating() as is_free:
            now = self._held()
            if followed.halt:
                is_proved = is_free and not now.objection and now.given <= held.given
            else:
                is_proved = now.checkpoints <= held.checkpoints and self.newest() == identity
            if not is_proved or now.handed != held.handed or not held.ticket.is_for(now.ticket):
                return None
            state = folder.replacing(folder.state.entering(identity))
            state = replace(state, **followed.pins, began_after=followed.began_after)
            # The way back from an older certificate leads to the identity that has ended.
            if followed.halt or identity.fingerprint not in folder.state.earlier:
                state = replace(state, halted=None)
            if followed.halt:
                crossed = {"claimed": state.identity, "loss": self.dated(loss), "why": ""}
                state = replace(state, crossed=crossed, checkpoint=newest(*now.given))
                logging.getLogger("kedge").warning(GOES_ON, followed.halt.message, state.identity)
            folder.change_to(state)
            return None if folder.stop() else folder.era

    def dated(self, loss: Json | None) -> Json | None:
        """Moves a loss back to where the held identity began, if the recovery went behind that.

        A bank follows onto the spares, and pays. The operators then go back to an old disk that has
        more than the spares had. The loss that they name lies beyond the bank's payment.

        An earlier loss that nobody has accepted takes its place, since one acceptance ends both.
        """
        state = self.folder.state
        is_behind = loss and loss.get("after") and loss["epoch"] <= (state.anchor.epoch or 0)
        if loss and is_behind and state.began_after:
            loss = loss | {"after": min(loss["after"], state.began_after)}
        both = (self.folder.unaccepted or state.crossed or {}).get("loss"), loss
        dated = [it for it in both if it and it.get("after") is not None]
        return min(dated, key=lambda it: it["after"]) if dated else loss

    def _onward(self) -> "Followed | None":
        lead = self._lead
        return lead[0] if lead and lead[1] == self.folder.era else None

    def successor(self) -> "Followed | None":
        """A signed one, that has yet to prove that it holds the checkpoints."""
        lead = self._onward()
        return lead if lead and not lead.halt else None

    def _held(self) -> Held:
        folder = self.folder
        state, objection = folder.state, None
        if state.follow == "lossless":
            objection = "this bank has chosen to follow only lossless recoveries"
        elif not folder.is_answered:
            objection = (
                "no replica answered this client before that recovery, and files cannot show all "
                "that was told to earlier ones"
            )
        given = state.unproved | {each for each in (folder.own, folder.recorded) if each}
        taken = newest(state.checkpoint, folder.recorded)
        checkpoints = given | {taken} if taken else given
        ticket, stop = folder.ticket(folder.era), folder.stop()
        halted = _halted(stop) if stop else None
        seen, onward = (checkpoints, given), (self.successor(), folder.handed())
        return Held(state.anchor, state.pins, ticket, *seen, objection, halted, *onward)


def _halted(stop: Json) -> Halted:
    code, said = "succession_invalid", f"identity {stop['claimed']} has opened"
    if (loss := stop.get("loss")) and loss.get("after") is None:
        code, said = "disks_attested", f"identity {loss['identity']} rests on attested disks"
    elif loss:
        code = "loss_accepted"
        said = f"identity {loss['identity']} may have lost what was after seqno {loss['after']}"
    return Halted(code, f"{said}. It is not followed: {stop['why']}", stop["claimed"], loss)
