"""The check of every new connection: the follower's conversation, over HTTPS.

A node whose certificate has not verified is sent nothing but the fingerprint of the one that is
held, and the caller's newest checkpoint; and none of its refusals is passed on.
"""

import base64
import hashlib
import secrets
import time
from contextlib import suppress
from dataclasses import dataclass, field
from functools import lru_cache, partial

from kedge import liveness, sharing
from kedge.errors import Halted
from kedge.identity import CANNOT_FOLLOW, Identity, identity_in
from kedge.model import Checkpoint, Json
from kedge.pacing import process
from kedge.transport import Answered, Broken, Credentials, Link, NotSent, Response, Unverified
from kedge.trust import Held, Rank, Trust, past
from kedge.trust.folder import Ticket, Withheld

if not CANNOT_FOLLOW:
    from cryptography import x509
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

    from kedge import follower
    from kedge.verifier import Anchor, Rejected
    from kedge.verifier.admission import admits
    from kedge.verifier.checkpoint import verified
    from kedge.verifier.succession import Followed, loss_in

ATTEMPTS = 3
"""A check is overtaken when another adopts the successor first, or a late reply is stored."""
LONGEST_REFUSAL = 2.0
"""A balancer leaves an open connection where it is, even at a replica that is cut off."""
ADMISSION_LIFETIME = 1.0
"""How long a node that is no replica may be believed after its key was revoked."""
REPLICA_NAMES = {"Kedge replica"}
"""In the subject of the certificate that a holder of the service key issues to itself."""


class Disqualified(Exception):
    """The node failed a check. It is credible if it is a replica or a spare: a mirror may lie.

    `ends` is what was held, if such a node has gone on from that to a later identity.
    """

    def __init__(self, url: str, halted: Halted, is_credible: bool, ends: Ticket | None) -> None:
        super().__init__(str(halted))
        self.url, self.halted, self.is_credible, self.ends = url, halted, is_credible, ends


@dataclass(frozen=True)
class Caller:
    credentials: Credentials
    timeout: float
    trust: Trust
    urls: tuple[str, ...]
    pulses: liveness.Pulses = field(default_factory=liveness.Pulses)

    def connect(self, url: str, identity: Identity | None) -> Link:
        context = self.credentials.trusting(identity.pem if identity else None)
        link = Link(url, context, self.timeout, partial(self.pulses.beat, url))
        process.note_handshake(link.handshake_time)
        return link

    def commits(self, held: Held, successor: "Followed") -> bool:
        """Whether a replica confirms a read now, under an identity that `successor` has left.

        In the handshake its own key has signed this caller's fresh random bytes, and the reply
        comes over that session.

        Each URL is called once, however many identities were left and nodes are being checked.
        """
        # A bank that slept through a lossless recovery holds none of those that may live.
        parents = [(identity_in(pem), roster) for pem, roster in successor.forsaken]
        if pinned := held.pins["roster"]:
            parents.append((held.identity, pinned))
        replicas = [(identity, one) for identity, roster in parents for one in roster["replicas"]]
        listed = frozenset((identity, one["key"]) for identity, one in replicas)
        urls = frozenset(self._ways_to([one for _, one in replicas]))

        def confirms(url: str) -> bool | None:
            with suppress(Answered, Halted), self.connect(url, None) as node:
                key = key_of(node)
                for identity, own in listed:
                    if own == key and _is_under(node, identity):
                        reply = node.send("/v1/checkpoint")
                        return bool(follower.signed_in(reply, _anchor(identity)))
            return None

        questions = [(url, partial(confirms, url)) for url in urls]
        ask = partial(liveness.first_answer, questions, self.pulses)
        return bool(sharing.shared((self.pulses, listed, urls), ask))

    def _ways_to(self, replicas: list[Json]) -> list[str]:
        """The replicas' own URLs, and the given ones, at which a balancer may lead to them."""
        return list({*self.urls, *(replica["url"] for replica in replicas)})

    def learn_from(self, node: Link) -> None:
        """Takes what a node's lineage proves: newer pins, or a successor."""
        held = self.trust.held()
        with suppress(NotSent, Broken, Answered, Halted):
            if followed := follower.trace(node.send, _anchor(held.identity), held.pins, True):
                self.trust.learn(held, followed)
                self.trust.folder.refresh()

    def admit_again(self, node: Link) -> None:
        """Has a node that is no replica show again that it is admitted, unless it just has."""
        if time.monotonic() >= node.admitted_at + ADMISSION_LIFETIME:
            _check_admitted(node, self.trust.folder.state.anchor)

    def prove_again(self, node: Link) -> None:
        """Has a mirror show again that its history holds all that this folder was told.

        Every replica is rolled back, and the mirror goes on with their new history while a reader's
        connection stays open. Its larger checkpoint would replace the only proof of the loss.
        """
        held = self.trust.held()
        with suppress(NotSent, Answered, Halted):
            proved = follower.prove(node.send, _anchor(held.identity), held.checkpoints, None)
            if self.trust.stay(held, proved.owed) is not None:
                return
        raise Broken(f"{node.url} has not shown that it holds what this caller was told")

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

    def __init__(self, url: str, caller: Caller) -> None:
        self.url, self._caller, self._trust = url, caller, caller.trust
        self.link: Link | None = None
        self._under: Identity | None = None

    def run(self) -> Link:
        failure: Exception = NotSent(f"{self.url} is under an identity that has ended")
        for _ in range(ATTEMPTS):
            held, was_open = self._trust.held(), self.link is not None
            try:
                try:
                    if self._passes(held) and self.link:
                        link, self.link = self.link, None
                        return link
                except Halted as halted:
                    raise self._disqualified(halted, held) from halted
            except Answered as refusal:
                if self._is_believed(refusal.response):
                    raise
                raise NotSent(f"{self.url} is no open replica of the service") from refusal
            except Broken as error:
                self.link, failure = None, NotSent(str(error))
                if not was_open:
                    break
        raise failure

    def _is_believed(self, refusal: Response) -> bool:
        """A stranger at one of the URLs says `sequence_conflict` while the replicas elect a leader.
        The bank would take that for the answer to a request that it never sent, and pay again."""
        if not (self.link and self._under):
            return False
        is_about_key = refusal.code in ("unknown_key", "forbidden")
        if is_about_key and refusal.status in (401, 403):
            if self._under.names_roster:
                return not self._trust.rules_out(key_of(self.link))
            return _is_named_replica(self.link)
        return refusal.status == 503

    def _passes(self, held: Held) -> bool:
        trust, identity = self._trust, held.identity
        # A keeper has shown the lineage already, and a node under its end need not show it again.
        followed = held.successor
        if followed and not self._reach_under(identity_in(followed.certificate)):
            followed = None
        is_vouched = not followed and self._reach(identity)
        if is_vouched and held.stop:
            raise Disqualified(self.url, self._advised(held.stop), is_credible=True, ends=None)
        if identity.names_roster and not followed:
            followed = follower.trace(self._ask, _anchor(identity), held.pins, is_vouched)
        if followed:
            trust.learn(held, followed)
            identity = identity_in(followed.certificate)
        successor = followed if identity != held.identity else None
        if is_vouched == bool(successor):
            raise NotSent(f"{self.url} is not under the identity that its lineage leads to")
        if successor:
            self._keep_or_open(identity)
            if trust.folder.state.anchor != held.identity:
                return False
        newest, owed = None, frozenset[Checkpoint]()
        if identity.names_roster or (identity.can_verify and held.checkpoints):
            seen = held.checkpoints
            if successor and successor.halt:
                commits = self._caller.commits(held, successor)
                follower.check_objections(self._ask, successor, held.objection, commits)
                seen = held.given
            proved = follower.prove(self._ask, _anchor(identity), seen, successor)
            newest, owed = proved.newest, proved.owed
        # A bank is handed the new certificate, or a drill's. It would pay at the old replicas,
        # whose addresses it has pinned.
        if held.handed and not (successor and follower.passes(self._ask, held.handed, successor)):
            why = f"this node has not come by way of identity {held.handed}"
            halted = Halted("succession_invalid", f"{why}, which {self._file} holds", held.handed)
            raise Disqualified(self.url, self._advised(halted), is_credible=False, ends=None)
        if successor:
            era = trust.adopt(held, successor, loss_in(successor.halt))
            # Even if another check has overtaken this one, the node is worth trying.
            if trust.folder.state.anchor == identity:
                process.words[self.url].passed()
        else:
            era = trust.stay(held, owed)
        if era is None or not self.link:
            return False
        self.link.era, self.link.unread = era, min(owed)[0] if owed else None
        self.link.is_replica = self._rank(self.link, identity) == "replica"
        if not self.link.is_replica:
            _check_admitted(self.link, identity)
        # Without this, a bank that is told nothing more before a disaster could not follow.
        is_first = not trust.folder.is_answered and (self.link.is_replica or not held.checkpoints)
        first = newest if is_first and self.link.offers_checkpoints else None
        if first and not held.checkpoints:
            earlier = follower.before(self._ask, _anchor(identity), first[0])
            with suppress(OSError), trust.folder.lock:
                if not trust.folder.is_closed:
                    past.note_before_first(trust.folder.files.past, earlier)
        with suppress(Withheld):
            trust.folder.deliver(trust.folder.ticket(era), first, self.link.is_replica)
            return True
        return False

    def unread(self, seqno: int) -> Disqualified:
        """Why no payment is sent to this node, which cannot prove the checkpoint at `seqno`."""
        halted = follower.unread(seqno, self._trust.folder.state.identity)
        return Disqualified(self.url, self._advised(halted), is_credible=False, ends=None)

    def _rank(self, node: Link, identity: Identity) -> Rank:
        """A certificate from release 0.1.0 names no roster, so the node's own must say what it is.

        That of a replica which is not upgraded reads as a mirror's, and a thief of a mirror's key
        would pass for one.
        """
        if identity.names_roster:
            return self._trust.rank(key_of(node))
        return "replica" if _is_named_replica(node) else "other"

    def _reach(self, held: Identity) -> bool:
        """Connects, and says whether the node's certificate is under `held`."""
        try:
            self._keep_or_open(held)
        except Unverified as error:
            if not held.names_roster:
                why = CANNOT_FOLLOW or "the certificate names no roster"
                advice = f"{why}, so after a recovery put the new one in {self._file}"
                raise NotSent(f"{error}; {advice}") from error
            self._open(None)
        # A mirror's certificate outlasts its revocation, and a thief of its key gives any balance.
        if not held.can_verify and self.link and not _is_named_replica(self.link):
            self.close()
            raise NotSent(
                f"the certificate of {self.url} does not say that it is a replica, and "
                f"{CANNOT_FOLLOW or 'no mirror can be checked'}. Call a replica, or install the "
                "package's dependencies"
            )
        return self._under == held

    def _reach_under(self, successor: Identity) -> bool:
        with suppress(Unverified):
            self._keep_or_open(successor)
            return True
        return False

    def _keep_or_open(self, identity: Identity) -> None:
        is_new = self.link and time.monotonic() < self.link.opened_at + LONGEST_REFUSAL
        if not (self.link and is_new and self.link.is_open and self._under == identity):
            self._open(identity)

    def _open(self, identity: Identity | None) -> None:
        self.close()
        self.link, self._under = self._caller.connect(self.url, identity), identity

    def close(self) -> None:
        link, self.link = self.link, None
        if link:
            link.close()

    def _ask(self, path: str) -> Response:
        if not (link := self.link):
            raise Broken(f"the check of {self.url} was called off")
        return link.send(path, claim=self._trust.claim())

    def _disqualified(self, halted: Halted, held: Held) -> Disqualified:
        is_vouched = self._under == held.identity
        if not (self.link and self.link.is_open):
            raise NotSent(f"{self.url} has closed the connection")
        is_listed = self._rank(self.link, held.identity) != "other"
        lineage, own = self._ask("/v1/succession"), None
        if lineage.code == "unknown_key":
            lineage = self._ask(f"/v1/succession?from={held.identity.fingerprint}")
        if not lineage.is_definite:
            raise Answered(lineage)
        with suppress(ValueError):
            own = follower.anchor_in(lineage.json())
        halted.claimed = halted.claimed or (own.fingerprint if own else None)
        is_later = bool(own and held.identity.is_before(identity_in(own.pem)))
        # A replica that lags may lack the newest roster.
        may_lag = is_vouched and halted.code == "succession_invalid"
        # An unread segment may come back, so it is waited for as long as patience lasts.
        is_credible = is_listed and not may_lag and halted.code != "history_unread"
        ends = held.ticket if is_credible and is_later and not halted.is_drill else None
        if not (halted.code == "history_unread" or halted.is_drill or may_lag):
            self._date(halted, own, held)
        return Disqualified(self.url, self._advised(halted), is_credible, ends)

    def _date(self, halted: Halted, claimed: "Anchor | None", held: Held) -> None:
        """Gives a halt the seqno to reconcile from.

        Every disk is rolled back past a bank's payment, and the ledger grows again. A recovery then
        accepts a loss after a later seqno. Reconciling from there, the bank would keep the payment.
        """
        earlier, kept = past.read(self._trust.folder.files.past), None
        asked = held.checkpoints, earlier
        if claimed and (shortfall := follower.shortfall(self._ask, claimed, *asked)):
            lacks, kept = shortfall[0], shortfall[1] or 0
            if lacks not in halted.message:
                halted.message += f"; and {lacks}"
        loss = self._trust.dated(halted.loss)
        if loss and (admitted := loss.get("after")) is not None:
            kept = admitted if kept is None else min(kept, admitted)
            halted.code, halted.loss = "loss_accepted", loss | {"after": kept}
            if kept < admitted:
                halted.message += (
                    "; and the node has not shown that it holds what this caller was told up to "
                    f"seqno {admitted} either, which the recovery says it kept"
                )
        if halted.after is not None:
            said, meant = (f"after seqno {seqno}" for seqno in (halted.after, kept))
            halted.message = halted.message.replace(said, meant, 1)
        elif kept is not None:
            halted.message += f". Transactions after seqno {kept} may be lost"
        halted.after = kept

    def _advised(self, halted: Halted) -> Halted:
        claimed, files = halted.claimed, self._trust.folder.files
        state = f" --state {files.state}" if files.is_apart else ""
        advice = (
            "After a recovery, get the new fingerprint from the operator, and run "
            f"`kedge follow --once --accept FINGERPRINT{state}` on {self._file}"
        )
        if halted.is_drill:
            advice = (
                "That machine runs a drill. Call the service's own nodes, and never put a drill's "
                f"certificate in {self._file}"
            )
        elif claimed:
            advice = (
                f"Stop paying, and have the operator confirm that the service is identity "
                f"{claimed}. Then run `kedge follow --once --accept {claimed}{state}` on "
                f"{self._file}, and reconcile before you pay again"
            )
        told = Halted(halted.code, f"{self.url}: {halted.message}. {advice}", claimed, halted.loss)
        told.is_drill, told.after = halted.is_drill, halted.after
        return told

    @property
    def _file(self) -> str:
        return str(self._trust.folder.files.certificate)


def _anchor(identity: Identity) -> "Anchor":
    return _anchor_in(identity.pem)


@lru_cache(maxsize=8)
def _anchor_in(pem: str) -> "Anchor":
    return Anchor.from_pem(pem.encode())


def _is_named_replica(node: Link) -> bool:
    return node.name in REPLICA_NAMES


def _is_under(node: Link, identity: Identity) -> bool:
    issuer = x509.load_pem_x509_certificate(identity.pem.encode())
    with suppress(InvalidSignature, ValueError, TypeError):
        x509.load_der_x509_certificate(node.certificate).verify_directly_issued_by(issuer)
        return True
    return False


def _check_admitted(node: Link, identity: Identity) -> None:
    """A mirror's certificate outlasts its revocation, and its replies are not signed. A thief of
    its key would give a bank any balance, beside a checkpoint that it had copied."""
    key, challenge, asked_at = key_of(node), secrets.token_bytes(32), time.monotonic()
    response = node.send(f"/v1/nodes/{key}?challenge={challenge.hex()}")
    with suppress(ValueError, LookupError, TypeError):
        signed = bytes.fromhex(response.json()["signed"])
        if admits(signed, _anchor(identity), bytes.fromhex(key), challenge):
            node.admitted_at = asked_at
            return
    unless = "" if identity.names_roster else " (or is not upgraded yet)"
    raise NotSent(
        f"{node.url} is no replica{unless}, and has not shown that it is an admitted mirror: "
        f"{response.code or 'the service did not sign its answer'}"
    )


def key_of(node: Link) -> str:
    key = x509.load_der_x509_certificate(node.certificate).public_key()
    spki = key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return hashlib.sha256(spki).hexdigest()
