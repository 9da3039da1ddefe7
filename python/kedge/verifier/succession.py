"""Follows a service from a held certificate to its newest, by "Following" in
docs/formats/succession.md. These are its steps 1 to 3.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from kedge.model import Json
from kedge.verifier import statements
from kedge.verifier.chain import walk
from kedge.verifier.formats import MALFORMED, Anchor, Link, Rejected
from kedge.verifier.statements import are_majority, hash_of, signers

Message = Callable[[Json], bytes]

WITHOUT_KEEPERS = "ff" * 32
ADMISSIONS = [
    ("loss_accepted", "loss_accepted"),
    ("majority_attested", "disks_attested"),
    ("drill", "succession_invalid"),
    ("operators_replaced", "succession_invalid"),
]


class Admitted(Rejected):
    """A link admits a possible loss. `loss` is as a client's state keeps it."""

    def __init__(self, code: str, message: str, link: Link) -> None:
        super().__init__(code, message)
        after = link.completeness[3] if code == "loss_accepted" else None
        identity = Anchor(link.signer).fingerprint
        self.loss: Json = {"identity": identity, "epoch": link.epoch, "after": after}


def loss_in(why: Rejected | None) -> Json | None:
    return why.loss if isinstance(why, Admitted) else None


@dataclass(frozen=True)
class Followed:
    """The newest certificate, and what to pin. The caller has yet to check its checkpoint."""

    certificate: str
    roster: Json
    policy: Json | None = None
    parent: Json | None = None
    keepers: Json | None = None
    halt: Rejected | None = None
    """Set if some step rests on the operators' approval: why a bank stops unless step 4 holds."""
    forsaken: tuple[tuple[str, Json], ...] = ()
    """The certificate and the last roster of each identity that such a step has left."""
    began_after: int | None = None
    """The last seqno that the last step is known to have kept."""
    superseded: tuple[str, ...] = ()
    """The identities that the plans of approved steps have superseded."""

    @property
    def pins(self) -> Json:
        return {name: getattr(self, name) for name in ("roster", "policy", "parent", "keepers")}


def follow(lineage: Json, held: str, pinned: Json | None = None) -> Followed:
    """Raises `Rejected` unless keepers or replicas signed every step from `held`."""
    followed = verify(lineage, held, {"roster": pinned})
    if followed.halt:
        raise followed.halt
    return followed


def verify(lineage: Json, held: str, pins: Json) -> Followed:
    """Raises `Rejected` unless every step was signed, or approved by the operators."""
    try:
        return _verify(lineage, _anchor(held), pins)
    except MALFORMED as error:
        raise _invalid(f"the reply is malformed: {error!r}") from error
    except Rejected as error:
        if any(error.code == code for _, code in ADMISSIONS):
            raise
        raise _invalid(error.message) from error


def _verify(lineage: Json, held: Anchor, pins: Json) -> Followed:
    links = [Link.read(bytes.fromhex(link)) for link in lineage["links"]]
    if (pins.get("roster") or {}).get("identity") != held.fingerprint:
        pins = {}
    parent = pins.get("parent")
    start = _anchor(parent["certificate"]) if parent else held
    is_crossing = parent and links and links[0].previous == start.key != held.key != links[0].signer
    start = start if is_crossing else held
    claimed = _anchor(lineage["certificate"])
    if links:
        joins = walk(claimed, links, links[0].first)[::-1] == links
    if not (joins and links[0].previous == start.key if links else claimed == start):
        raise _invalid(f"{claimed.fingerprint} does not descend from {start.fingerprint}")
    try:
        way = _Way(lineage, links, start, parent if is_crossing and parent else pins)
        if is_crossing:
            way.cross(held, pins)
        while way.links:
            way.step()
    except Rejected as error:
        raise _admitted(links, error.message) from error
    halt = _admitted(links, "") if way.forsaken else None
    pinned = way.rosters[-1], way.policy, way.parent, way.keepers[-1] if way.keepers else None
    steps = tuple(way.forsaken), way.began_after, tuple(way.superseded)
    return Followed(way.anchor.pem, *pinned, halt, *steps)


class _Way:
    """A caller at one identity, with the links that are still ahead."""

    def __init__(self, lineage: Json, links: list[Link], anchor: Anchor, pins: Json) -> None:
        self.links = links
        self.began_after: int | None = None
        self.forsaken: list[tuple[str, Json]] = []
        self.superseded: list[str] = []
        self.parent: Json | None = pins.get("parent")
        self._lineage = lineage
        self._rosters = _by_identity(lineage["rosters"])
        self._lists = _by_identity(lineage.get("keeper_lists", []))
        self._successions = _by_link(lineage["successions"])
        self._kept = _by_link(lineage.get("keeper_successions", []))
        self._arrive(anchor, pins)

    def step(self) -> None:
        approved = None
        try:
            successor = self._signed_successor()
        except Rejected as unsigned:
            try:
                approved = self._approved_step()
            except Rejected as why:
                both = f"for epoch {self.links[0].epoch}, {unsigned.message}, and {why.message}"
                raise _invalid(both) from why
        else:
            with suppress(Rejected):
                _, _, count = step = self._approved_step()
                signed = self._successions.keys() | self._kept.keys()
                if any(link.data not in signed for link in self.links[:count]):
                    approved = step
        if approved:
            return self._take(*approved)
        before, was_kept = self.rosters[-1], bool(self.keepers)
        self._leave(1, None)
        self._arrive(successor, {})
        _require(
            was_kept or _follows(self.rosters[0], before), "a roster does not follow its parent's"
        )

    def cross(self, held: Anchor, pins: Json) -> None:
        """Takes the step from the parent that supersedes `held`."""
        approved, successor, count = self._approved_step()
        named, before = set(approved["plan"]["supersedes"]), pins["parent"]["superseded"]
        is_later = before is not None and named > set(before)
        _require(held.fingerprint in named or is_later, "its plan does not supersede the one held")
        _require_approval(pins.get("policy"), approved["approval"])
        self._take(approved, successor, count)

    def _arrive(self, anchor: Anchor, pins: Json) -> None:
        identity, pinned = anchor.fingerprint, pins.get("roster")
        self.anchor = anchor
        self.rosters = _chain(self._rosters.get(identity, []), statements.roster, "replicas")
        is_named = _begins_with(anchor.named("roster"), self.rosters, statements.roster)
        _require(is_named, f"it lacks the roster that identity {identity} began with")
        oldest_place = len(self.rosters) if pinned else 0
        if pinned and pinned in self.rosters:
            oldest_place = self.rosters.index(pinned)
        elif pinned:
            # A recovery through keepers may drop a roster that was never released.
            link = self.links[0] if self.links else None
            is_kept = link and _is_lossless(link) and link.data in self._kept
            rests_on_keepers = is_kept and (anchor.named("keepers") or pins.get("keepers"))
            _require(bool(rests_on_keepers), "it leaves out a roster that was seen")
        self.keepers = self._keepers(anchor, pins.get("keepers"), self.rosters[oldest_place:])
        self.policy: Json | None = pins.get("policy")
        offered = self._lineage.get("policies", [])
        own = [each for each in offered if each["statement"]["identity"] == identity]
        if own and self._is_in_force(own[-1], pins):
            self.policy = own[-1]["statement"]

    def _keepers(self, anchor: Anchor, pinned: Json | None, rosters: list[Json]) -> list[Json]:
        """The identity's lists. One of `rosters` must have signed a first that is not known."""
        offered, named = self._lists.get(anchor.fingerprint, []), anchor.named("keepers")
        lists = _chain(offered, statements.keeper_list, "keepers")
        _require(not pinned or pinned in lists, "it leaves out a list of keepers that was seen")
        if named:
            is_named = _begins_with(named, lists, statements.keeper_list)
            _require(is_named, "it lacks the list of keepers that the identity began with")
        elif lists and not pinned:
            keys = signers(statements.keeper_list(lists[0]), offered[0])
            return lists if any(are_majority(keys, each["replicas"]) for each in rosters) else []
        return lists

    def _is_in_force(self, signed: Json, pins: Json) -> bool:
        """Where there are keepers, no roster vouches for a policy."""
        said, pinned = signed["statement"], self.policy
        message = statements.policy(said)
        is_named = self.anchor.named("policy") == hash_of(message)
        if not self.keepers:
            who, field, chain, listing = "replicas", "roster", self.rosters, statements.roster
        elif is_named and not pinned:
            return True
        else:
            who, field, chain, listing = "keepers", "keepers", self.keepers, statements.keeper_list
        places = {hash_of(listing(each)): at for at, each in enumerate(chain)}

        def rank(policy: Json | None) -> tuple[int, int]:
            if not policy or policy["roster"] not in places:
                return -1, -1
            return policy["version"], places[policy["roster"]]

        _, place = rank(said)
        oldest_place = chain.index(pins[field]) if pins.get(field) else 0
        if place < oldest_place or rank(said) <= rank(pinned):
            return False
        return is_named or are_majority(signers(message, signed), chain[place][who])

    def _leave(self, links: int, superseded: list[str] | None) -> None:
        held = {"certificate": self.anchor.pem, "roster": self.rosters[-1], "policy": self.policy}
        self.parent = {**held, "superseded": superseded} if self.policy else None
        first = self.links[0]
        is_loss = first.completeness[0] == "loss_accepted"
        self.began_after = min(first.last, first.completeness[3]) if is_loss else first.last
        self.links = self.links[links:]

    def _signed_successor(self) -> Anchor:
        who = "keepers" if self.keepers else "replicas"
        _require(_is_lossless(self.links[0]), f"the {who} signed no succession")
        return self._successor_by(self.links[0], self.anchor, self.keepers)

    def _successor_by(self, link: Link, parent: Anchor, keepers: list[Json]) -> Anchor:
        """What `parent`'s lists of `keepers` signed, or else this identity's replicas."""
        if keepers:
            who, field, chain, words = "keepers", "keepers", keepers, self._kept
            listing, word, more = statements.keeper_list, statements.keeper_succession, 0
        else:
            who, field, chain, words = "replicas", "roster", self.rosters, self._successions
            listing, word = statements.roster, statements.succession
            more = int(link.completeness[0] == "quorum")
        if not (signed := words.get(link.data)):
            raise _invalid(f"the {who} signed no succession")
        said = signed["statement"]
        keys, count = signers(word(said), signed), 2 if said["mid_change"] else 1
        counted = chain[-count:]
        are_enough = all(are_majority(keys, each[who], more) for each in counted)
        _require(are_enough and len(counted) == count, f"too few {who} signed the succession")
        successor = _anchor(said["certificate"])
        expected = parent.fingerprint, hash_of(listing(counted[-1])), link.signer
        joins = (said["parent"], said[field], successor.key) == expected
        _require(joins, "the succession joins other identities")
        return successor

    def _approved_step(self) -> tuple[Json, Anchor, int]:
        """The plan with its approval, the identity that opened, and how many links lead to it."""
        plans = self._lineage.get("plans", [])
        own = [
            each
            for each in plans
            if each["approval"]["statement"]["identity"] == self.anchor.fingerprint
        ]
        _require(bool(own), "the operators approved no plan")
        plan, approval = own[-1]["plan"], own[-1]["approval"]["statement"]
        policy = _require_approval(self.policy, own[-1]["approval"])
        _require(approval["version"] >= policy["version"], "its plan is older than the policy")
        _require(plan["banks_follow"] == "approved", "its plan is not one for banks to follow")
        _require(approval["plan"] == hash_of(statements.plan(plan)), "another plan was approved")
        named = hash_of(statements.approval(approval))
        words = [
            each
            for each in self._lineage.get("opened", [])
            if each["statement"]["approval"] == named
        ]
        keys = signers(statements.opened(words[0]["statement"]), words[0]) if words else set()
        _require(are_majority(keys, plan["onto"], 1), "too few replicas say that it opened")
        successor = _anchor(words[0]["statement"]["certificate"])
        ahead = [link.signer for link in self.links]
        _require(successor.key in ahead, "another identity opened under its plan")
        covered = self.links[: ahead.index(successor.key) + 1]
        is_short = plan["floor"] and covered[0].last < plan["floor"]["seqno"]
        is_allowed = all(_allows(plan, link) for link in covered) and not is_short
        _require(is_allowed, "its link admits more than its plan allows")
        if self.keepers and WITHOUT_KEEPERS not in plan["supersedes"]:
            # A thief of the plan's machines' keys can say that any successor opened.
            kept, lists = self.anchor, self.keepers
            for link in covered:
                kept = self._successor_by(link, kept, lists)
                lists = self._keepers(kept, None, [])
                _require(bool(lists), "the certificate names no keepers")
            _require(kept.pem == successor.pem, "the keepers signed another certificate")
        return own[-1], successor, len(covered)

    def _take(self, approved: Json, successor: Anchor, links: int) -> None:
        self.forsaken.append((self.anchor.pem, self.rosters[-1]))
        self.superseded += approved["plan"]["supersedes"]
        self._leave(links, approved["plan"]["supersedes"])
        self._arrive(successor, {})
        planned = sorted(approved["plan"]["onto"], key=lambda node: node["name"])
        _require(self.rosters[0]["replicas"] == planned, "its first roster is not its plan's")


def _require_approval(policy: Json | None, approval: Json) -> Json:
    if not policy or policy["banks_follow"] != "approved":
        raise _invalid("this caller knows of no policy that lets it follow an approval")
    operators, needed = set(policy["operators"]), policy["needed"]
    _require(needed >= 2 and 2 * needed > len(operators), "the policy asks for too few operators")
    signed = signers(statements.approval(approval["statement"]), approval) & operators
    _require(len(signed) >= needed, f"{needed} operators must approve, and {len(signed)} have")
    return policy


def _allows(plan: Json, link: Link) -> bool:
    match link.completeness:
        case _ if link.remarks:
            return False
        case ["majority_attested", *_]:
            return bool(plan["disks_intact"])
        case ["loss_accepted", _, _, after]:
            return plan["accept_loss_after"] is not None and after >= plan["accept_loss_after"]
    return bool(link.completeness[0] != "drill")


def _is_lossless(link: Link) -> bool:
    return link.completeness[0] in ("quorum", "majority_running") and not link.remarks


def _by_identity(listings: list[Json]) -> dict[str, list[Json]]:
    grouped: dict[str, list[Json]] = {}
    for each in listings:
        grouped.setdefault(each["statement"]["identity"], []).append(each)
    return grouped


def _by_link(successions: list[Json]) -> dict[bytes, Json]:
    return {bytes.fromhex(each["statement"]["link"]): each for each in reversed(successions)}


def _chain(offered: list[Json], message: Message, who: str) -> list[Json]:
    """One identity's rosters or lists of keepers, if a majority of each has signed the next."""
    chain = [each["statement"] for each in offered]
    for before, change in zip(chain, offered[1:], strict=False):
        said = change["statement"]
        is_signed = are_majority(signers(message(said), change), before[who])
        if not (is_signed and _follows(said, before, message)):
            raise _invalid(f"list {said['version']} of {who} lacks a majority of the one before")
    return chain


def _begins_with(named: str | None, chain: list[Json], message: Message) -> bool:
    return bool(chain) and hash_of(message(chain[0])) == named


def _follows(listing: Json, before: Json, message: Message = statements.roster) -> bool:
    expected = (before["ledger"], before["version"] + 1, hash_of(message(before)))
    return (listing["ledger"], listing["version"], listing["previous"]) == expected


def _admitted(links: list[Link], why: str) -> Rejected:
    """The gravest thing that a link admits, beside the check that failed."""
    for case, code in ADMISSIONS:
        for link in links:
            if case in (link.completeness[0], *link.remarks):
                after = link.completeness[3] if link.completeness[3:] else link.last
                said = (
                    f"identity {Anchor(link.signer).fingerprint} says {case}, after seqno {after}"
                )
                said = f"{said}; {why}" if why else said
                return (
                    _invalid(said) if code == "succession_invalid" else Admitted(code, said, link)
                )
    return _invalid(why or "it rests on the operators' approval")


def _require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise _invalid(otherwise)


def _anchor(certificate: str) -> Anchor:
    return Anchor.from_pem(certificate.encode())


def _invalid(why: str) -> Rejected:
    return Rejected("succession_invalid", why)
