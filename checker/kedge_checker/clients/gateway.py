"""Banks that use the Python client as it is shipped, and are never told a certificate or a URL."""

import itertools
import multiprocessing
import random
import shutil
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from kedge import Client, Halted, OutcomeUnknown, Payment, Unavailable
from kedge_checker import digests
from kedge_checker.clients import workload
from kedge_checker.clients.session import Session
from kedge_checker.clients.site import TIMEOUT, Site, believe_the_oldest_release, wait_for
from kedge_checker.program import PATIENCE, Stalled
from kedge_checker.record import Attempt, Followed, Request, acknowledgement

# This halt ends when the archive is back. If it lasts, the client has stalled.
AWAITS_SEGMENT = "history_unread"
CHANNEL = "gateway"
HAS_PAID = "has paid"
PAUSE = 0.02
ONE_CALL = 2.0
"""Seconds for which the client tries by itself, before its caller hears of a failure."""


def _client(site: Site, bank: str, identity: Path, patience: float = ONE_CALL) -> Client:
    believe_the_oldest_release()
    keys = site.credentials(bank, identity)
    return Client(
        site.replicas,
        identity=identity,
        certificate=keys.certificate,
        key=keys.key,
        timeout=TIMEOUT,
        patience=patience,
    )


def _hand_out(site: Site, identity: Path) -> Path:
    """Only once: a bank that has a certificate is never given another."""
    if not identity.exists():
        identity.parent.mkdir(parents=True)
        Path(shutil.copy(site.identity, identity.with_suffix(".new"))).replace(identity)
    return identity


def introduce(site: Site, bank: str) -> None:
    """Starts the bank's gateway, which follows no possible loss until a replica has answered it."""
    mark = _hand_out(site, site.gateway_identity(bank)).with_name(HAS_PAID)
    wait_for(f"{bank}'s gateway to pay", mark.exists)


class Gateway:
    """Pays without rest, where no recovery may lose anything. So it must never halt."""

    def __init__(self, session: Session, bank: str, seed: int) -> None:
        self._session = session
        self._bank = bank
        self._rng = random.Random(f"{seed} {bank}")
        self._identity = session.site.gateway_identity(bank)

    def run(self) -> None:
        """Begins once the bank has been introduced."""
        while not self._identity.exists():
            if self._session.stop.wait(PAUSE):
                return
        with _client(self._session.site, self._bank, self._identity) as client:
            try:
                self._keep_paying(client)
            except Halted as halt:
                said = {"message": halt.message}
                self._session.record.add(Followed(self._bank, "a gateway", halt.code, [None], said))

    def _keep_paying(self, client: Client) -> None:
        accounts, sequence, last_paid = self._session.accounts, 1, time.monotonic()
        own = [account for account in accounts if account.bank == self._bank]
        for number in itertools.count():
            name, in_doubt = f"{self._bank}-{number}", False
            payments = workload.AWKWARD.payments(self._rng, name, own, accounts)
            terms = digests.of_terms(payments)
            request = Request(name, self._bank, CHANNEL, sequence, len(payments), terms)
            self._session.record.add(request)
            body = {"channel": request.channel, "sequence": sequence, "payments": payments}
            while True:
                if self._session.stop.wait(PAUSE):
                    return
                start, kept = time.monotonic(), {}
                if start > last_paid + 2 * PATIENCE:
                    raise Stalled(f"{self._bank}'s gateway cannot pay")
                try:
                    results = client.call("/v1/payments", body).json()["results"]
                    status, kept = 200, acknowledgement(results)
                except Unavailable:
                    status = 503
                except OutcomeUnknown:
                    status, in_doubt = 504, True
                except Halted as halt:
                    if halt.code != AWAITS_SEGMENT:
                        raise
                    status, in_doubt = 504 if halt.in_doubt else 503, in_doubt or halt.in_doubt
                self._session.record.add(Attempt(name, "", start, time.monotonic(), status, kept))
                if status == 200:
                    self._identity.with_name(HAS_PAID).touch()
                    sequence, last_paid = sequence + 1, time.monotonic()
                if status == 200 or not in_doubt:
                    break


class Told(NamedTuple):
    """`what` is `answered`, `no answer`, or the code of a halt."""

    what: str
    seqno: int = 0


ANSWERED, NO_ANSWER = "answered", "no answer"


class Teller:
    """A client in a process of its own, which calls only when it is asked to, and can crash."""

    def __init__(self, site: Site, bank: str, folder: Path, patience: float = ONE_CALL) -> None:
        self.bank = bank
        self._patience = patience
        self.identity = _hand_out(site, folder / bank / "service.pem")
        self._site = site
        self.start()

    def start(self) -> None:
        spawn = multiprocessing.get_context("spawn")
        self._pipe, theirs = spawn.Pipe()
        arguments = self._site, self.bank, self.identity, self._patience, theirs
        self._process = spawn.Process(target=_serve, args=arguments, daemon=True)
        self._process.start()
        theirs.close()

    def crash(self) -> None:
        self._process.kill()
        self._process.join()

    def try_once(self, reference: str | None) -> Told:
        """Pays, once for each reference, or with None reads a balance."""
        try:
            self._pipe.send(reference)
            told: Told = self._pipe.recv()
        except (EOFError, OSError):
            raise Stalled(f"{self.bank}'s client died") from None
        return told

    def insist(self, reference: str | None) -> Told:
        deadline = time.monotonic() + PATIENCE
        while (told := self.try_once(reference)).what == NO_ANSWER:
            if time.monotonic() > deadline:
                raise Stalled(f"{self.bank}'s client neither got an answer nor halted")
        return told


def _serve(site: Site, bank: str, identity: Path, patience: float, pipe: Connection) -> None:
    _, payee, payer, *_ = workload.first_accounts([bank])
    with _client(site, bank, identity, patience) as client:
        while True:
            reference = pipe.recv()
            try:
                if reference is None:
                    seqno = client.account(payer.id).as_of
                else:
                    payment = Payment(payer.id, payee.id, 1, payer.currency, reference)
                    seqno = client.channel(reference, 0).pay([payment])[0].seqno
                pipe.send(Told(ANSWERED, seqno))
            except (Unavailable, OutcomeUnknown):
                pipe.send(Told(NO_ANSWER))
            except Halted as halt:
                pipe.send(Told(NO_ANSWER if halt.code == AWAITS_SEGMENT else halt.code))
