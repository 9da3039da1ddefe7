"""The check of every new connection: the follower's conversation, over HTTPS.

A node whose certificate has not verified is sent nothing but the fingerprint of the one that is
held, and the caller's newest checkpoint.
"""

import base64
import hashlib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace

from kedge.errors import Halted
from kedge.identity import CANNOT_FOLLOW, Identity, identity_in
from kedge.model import Checkpoint, Json
from kedge.transport import Answered, Broken, Credentials, Link, NotSent, Response, Unverified
from kedge.trust import Held, Trust
from kedge.trust.folder import Withheld

if not CANNOT_FOLLOW:
    from cryptography import x509
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

    from kedge import follower
    from kedge.verifier import Anchor, Rejected
    from kedge.verifier.checkpoint import verified

ATTEMPTS = 3
"""A check is overtaken when another adopts the successor first, or a late reply is stored."""


class Disqualified(Exception):
    """The node failed a check. It is credible if it is a replica or a spare: a mirror may lie."""

    def __init__(self, halted: Halted, is_credible: bool) -> None:
        super().__init__(str(halted))
        self.halted = halted
        self.is_credible = is_credible


@dataclass(frozen=True)
class Caller:
    credentials: Credentials
    timeout: float
    trust: Trust

    def connect(self, url: str, identity: Identity | None) -> Link:
        return Link(
            url, self.credentials.trusting(identity.pem if identity else None), self.timeout
        )

    def confirms(self, replica: Json, identity: Identity) -> bool:
        """Whether a replica confirms a read under `identity` now. In the handshake its own key has
        signed this caller's fresh random bytes, and the reply comes over that session."""
        with (
            suppress(NotSent, Broken, Answered, Halted),
            self.connect(replica["url"], identity) as node,
        ):
            if _key_of(node) == replica["key"]:
                return bool(follower.signed_in(node.send("/v1/checkpoint"), _anchor(identity)))
        return False

    def pin_again(self, node: Link) -> None:
        """Pins the roster and policy that a checked node has now."""
        held = self.trust.held()
        with suppress(NotSent, Broken, Answered, Halted):
            if followed := follower.trace(node.send, _anchor(held.identity), held.pins, True):
                self.trust.learn(held, followed)
                self.trust.folder.refresh()

    def signed_checkpoint(self, node: Link, response: Response) -> Checkpoint | None:
        """The checkpoint that covers a mirror's reply, unless one that is stored does."""
        own, anchor = self.trust.folder.own, _anchor(self.trust.folder.state.anchor)
        if not response.checkpoint or (own and response.checkpoint <= own):
            return None
        try:
            if response.signed:
                return verified(base64.b64decode(response.signed), anchor)
            return follower.signed_in(node.send("/v1/checkpoint"), anchor)
        except (NotSent, Answered, Halted, Rejected, ValueError) as error:
            raise Broken(f"{node.url} gave no signed checkpoint: {error}") from error


class Check:
    """Opens a connection on which requests may be sent.

    `link` stays open after a refusal, so that a closed node can be asked again with no handshake.
    """

    def __init__(self, url: str, caller: Caller, commits: Callable[[Held], bool]) -> None:
        self._url, self._caller, self._trust, self._commits = url, caller, caller.trust, commits
        self.link: Link | None = None
        self._under: Identity | None = None

    def run(self) -> Link:
        failure: Exception = NotSent(f"{self._url} is under an identity that has ended")
        for _ in range(ATTEMPTS):
            held, was_open = self._trust.held(), self.link is not None
            try:
                if self._passes(held) and self.link:
                    link, self.link = self.link, None
                    return link
            except Halted as halted:
                raise self._disqualified(halted, held) from halted
            except Broken as error:
                self.link, failure = None, NotSent(str(error))
                if not was_open:
                    break
        raise failure

    def _passes(self, held: Held) -> bool:
        trust, identity = self._trust, held.identity
        is_vouched = self._reach(identity)
        followed = None
        if identity.names_roster:
            followed = follower.trace(self._ask, _anchor(identity), held.pins, is_vouched)
        if followed:
            trust.learn(held, followed)
            identity = identity_in(followed.certificate)
        successor = followed if identity != held.identity else None
        if is_vouched == bool(successor):
            raise NotSent(f"{self._url} is not under the identity that its lineage leads to")
        if successor:
            self._open(identity)
        newest = owed = None
        if identity.names_roster or (identity.can_verify and held.checkpoints):
            seen = held.checkpoints
            if successor and successor.halt:
                follower.check_objections(self._ask, successor, held.objection, self._commits(held))
                seen = held.given
            proved = follower.prove(self._ask, _anchor(identity), seen, successor)
            newest, owed = proved.newest, proved.owed
        era = trust.adopt(held, successor) if successor else trust.stay(held, owed)
        if era is None or not self.link:
            return False
        self.link.era = era
        self.link.is_replica = (
            not identity.names_roster or trust.rank(_key_of(self.link)) == "replica"
        )
        # Without this, a bank that is told nothing more before a disaster could not follow.
        is_first = held.ticket.doubt is not None and (self.link.is_replica or not held.checkpoints)
        with suppress(Withheld):
            ticket = replace(trust.folder.ticket(era), doubt=held.ticket.doubt)
            trust.folder.deliver(
                ticket, newest if is_first and self.link.offers_checkpoints else None
            )
            return True
        return False

    def _reach(self, held: Identity) -> bool:
        """Connects, and says whether the node's certificate is under `held`."""
        if self.link and self.link.is_open and self._under == held:
            return True
        try:
            self._open(held)
        except Unverified as error:
            if not held.names_roster:
                why = CANNOT_FOLLOW or "the certificate names no roster"
                advice = f"{why}, so after a recovery put the new one in {self._file}"
                raise NotSent(f"{error}; {advice}") from error
            self._open(None)
        return self._under == held

    def _open(self, identity: Identity | None) -> None:
        self.close()
        self.link, self._under = self._caller.connect(self._url, identity), identity

    def close(self) -> None:
        link, self.link = self.link, None
        if link:
            link.close()

    def _ask(self, path: str) -> Response:
        if not (link := self.link):
            raise Broken(f"the check of {self._url} was called off")
        return link.send(path, claim=self._trust.claim())

    def _disqualified(self, halted: Halted, held: Held) -> Disqualified:
        claimed, is_vouched = halted.claimed, self._under == held.identity
        is_listed = is_vouched and not held.identity.names_roster
        if self.link and self.link.is_open:
            is_listed |= self._trust.rank(_key_of(self.link)) != "other"
            with suppress(Broken, ValueError):
                claimed = claimed or follower.claimed_in(self._ask("/v1/succession").json())
        advice = f"After a recovery, put the operator's new certificate in {self._file}"
        if halted.is_drill:
            advice = (
                "That machine runs a drill. Call the service's own nodes, and never put a drill's "
                f"certificate in {self._file}"
            )
        elif claimed:
            advice = (
                f"Stop paying, and have the operator confirm that the service is identity "
                f"{claimed}. Then run `kedge follow --once --accept {claimed}` on {self._file}, "
                "and reconcile before you pay again"
            )
        # A replica that lags may lack the newest roster.
        may_lag = is_vouched and halted.code == "succession_invalid"
        told = Halted(halted.code, f"{self._url}: {halted.message}. {advice}", claimed)
        told.is_drill = halted.is_drill
        return Disqualified(told, is_listed and not may_lag)

    @property
    def _file(self) -> str:
        return str(self._trust.folder.files.certificate)


def _anchor(identity: Identity) -> "Anchor":
    return Anchor.from_pem(identity.pem.encode())


def _key_of(node: Link) -> str:
    key = x509.load_der_x509_certificate(node.certificate).public_key()
    spki = key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return hashlib.sha256(spki).hexdigest()
