"""What is asked on every new connection: where the service has gone, and whether its history
still holds what this caller saw. The steps are those of docs/formats/succession.md.

A node whose certificate has not verified is sent nothing but the fingerprint of the one that is
held, and nothing that it says is believed unless it is signed.
"""

import hashlib
from contextlib import ExitStack, closing, suppress

from kedge.errors import Halted
from kedge.model import Json
from kedge.stored import CANNOT_FOLLOW, Checkpoint, Identity, identity_in
from kedge.transport import Broken, Credentials, Link, NotSent, Response, Unverified
from kedge.trust import Trust

if not CANNOT_FOLLOW:
    from cryptography import x509
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

    from kedge.verifier import Anchor, Rejected
    from kedge.verifier.checkpoint import diverged, holding
    from kedge.verifier.succession import follow

MALFORMED = (ValueError, LookupError, TypeError, RecursionError)


class Answered(Exception):
    """The node refused a check, so the request was not sent."""

    def __init__(self, response: Response) -> None:
        self.response = response


class Disqualified(Exception):
    """The node failed a check. It is credible if it is the service's own, and waiting is no use."""

    def __init__(self, halted: Halted, is_credible: bool) -> None:
        super().__init__(str(halted))
        self.halted = halted
        self.is_credible = is_credible


class Check:
    """One attempt to open a connection on which requests may be sent."""

    def __init__(self, url: str, credentials: Credentials, timeout: float, trust: Trust) -> None:
        self._url, self._credentials, self._timeout, self._trust = url, credentials, timeout, trust
        self._held = trust.held()

    def run(self) -> Link:
        try:
            with ExitStack() as cleanup:
                connection, identity = self._reach(cleanup)
                era = self._trust.settle(self._held, identity, *self._prove(connection, identity))
                if era is None:
                    raise NotSent(f"{self._url} is under an identity that has ended")
                connection.era = era
                cleanup.pop_all()
                return connection
        except Broken as error:
            raise NotSent(str(error)) from error

    def _connect(self, identity: Identity | None) -> Link:
        context = self._credentials.trusting(identity.pem if identity else None)
        return Link(self._url, context, self._timeout)

    def _reach(self, cleanup: ExitStack) -> tuple[Link, Identity]:
        """A connection that verifies under the identity that the node's lineage leads to."""
        held = self._held.identity
        try:
            connection = cleanup.enter_context(closing(self._connect(held)))
        except Unverified as error:
            if not held.names_roster:
                why = CANNOT_FOLLOW or "the certificate names no roster"
                advice = f"{why}, so after a recovery put the new one in {self._file}"
                raise NotSent(f"{error}; {advice}") from error
            with closing(self._connect(None)) as stranger:
                successor = self._follow(stranger, is_vouched=False)
            return cleanup.enter_context(closing(self._connect(successor))), successor
        if held.names_roster:
            self._follow(connection, is_vouched=True)
        return connection, held

    def _follow(self, node: Link, is_vouched: bool) -> Identity:
        held, key = self._held, _key_of(node.certificate())
        response = node.send(f"/v1/succession?from={held.identity.fingerprint}")
        if response.status != 200 and is_vouched:
            return held.identity
        if response.status not in (200, 404):
            raise NotSent(f"{self._url} does not verify against {self._file}, and cannot say why")
        lineage: Json = {}
        try:
            if response.status == 404:
                raise Rejected("succession_invalid", "nothing leads to the node's identity")
            with suppress(*MALFORMED):
                lineage = dict(response.json())
            followed = follow(lineage, held.identity.pem, held.pinned)
        except Rejected as why:
            if is_vouched and not lineage.get("links") and not held.pinned:
                return held.identity
            # A closed node may lack the newest roster, or be under an identity that never opens.
            if (closed := node.send("/v1/checkpoint")).status == 503:
                raise Answered(closed) from why
            is_credible = any(one["key"] == key for one in self._trust.replicas())
            if is_vouched:  # A replica that lags may lack the newest roster.
                is_credible = why.code != "succession_invalid"
            raise self._disqualified(why, _claimed(lineage), is_credible) from why
        identity = identity_in(followed.certificate)
        self._trust.learn(held, identity, followed.roster)
        return identity

    def _prove(self, node: Link, identity: Identity) -> tuple[Checkpoint | None, Checkpoint | None]:
        """The newest checkpoint, and one whose proof needs a segment that is out of reach.

        Payments never wait for the archive, so only a change of identity waits for such a proof.
        """
        newest = owed = None
        for seen in self._held.checkpoints if identity.fingerprint else []:
            response = node.send(f"/v1/checkpoint?from={seen[0]}")
            try:
                if response.status == 200:
                    newest = holding(response.json(), seen, Anchor.from_pem(identity.pem.encode()))
                elif response.status in (400, 409):
                    raise diverged(seen)
                elif _code(response) == "history_unread" and identity.is_same(self._held.identity):
                    owed = owed or seen
                else:
                    raise Answered(response)
            except Rejected as why:
                is_credible = why.code == "history_diverged"
                raise self._disqualified(why, identity.fingerprint, is_credible) from why
        return newest, owed

    def _disqualified(self, why: "Rejected", claimed: str | None, is_credible: bool) -> Exception:
        advice = f"Ask the operator. To go on, put the new certificate in {self._file}"
        if claimed:
            advice = f"Ask the operator. To go on, run `kedge follow --once --accept {claimed}`"
            if why.code != "history_diverged":
                advice += f", or put that certificate in {self._file}"
        halted = Halted(why.code, f"{self._url}: {why.message}. {advice}", claimed)
        return Disqualified(halted, is_credible)

    @property
    def _file(self) -> str:
        return str(self._trust.files.certificate)


def _key_of(certificate: bytes) -> str:
    key = x509.load_der_x509_certificate(certificate).public_key()
    spki = key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return hashlib.sha256(spki).hexdigest()


def _claimed(lineage: Json) -> str | None:
    with suppress(Rejected, AttributeError, *MALFORMED):
        return Anchor.from_pem(lineage["certificate"].encode()).fingerprint
    return None


def _code(response: Response) -> str | None:
    with suppress(*MALFORMED):
        return str(response.json()["error"]["code"])
    return None
