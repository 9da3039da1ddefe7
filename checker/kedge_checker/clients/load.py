"""Runs all the clients until told to stop."""

import signal
import threading
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

from kedge import NewAccount
from kedge_checker.clients import workload
from kedge_checker.clients.payer import Payer
from kedge_checker.clients.reader import Reader
from kedge_checker.clients.session import Lines, Session
from kedge_checker.clients.site import Site
from kedge_checker.record import OPERATOR, Opened, Stall, Writer

PAYERS_A_REPLICA = 4
MOST_ACCOUNTS = 400


def record(site: Site, directory: Path, rate: float, seed: int, seconds: float | None) -> None:
    """Offers up to `rate` payments a second to a new ledger, for `seconds` or until a signal."""
    session = Session(site, Writer(directory, "clients"), directory / "identities.pem")
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: session.stop.set())
    session.trust_current_identity()
    accounts = workload.first_accounts(site.banks())
    with site.operator(site.replicas) as operator:
        for account in accounts:
            operator.open_accounts([account, *workload.idle_accounts(account)])
            _note_opened(session, account)

    threads = [_start(session, job) for job in _jobs(session, rate, seed)]
    deadline = time.monotonic() + (seconds or float("inf"))
    while time.monotonic() < deadline and not session.stop.is_set():
        session.trust_current_identity()
        time.sleep(0.02)
    session.stop.set()
    for thread in threads:
        thread.join()


def _jobs(session: Session, rate: float, seed: int) -> list[Callable[[], None]]:
    site, banks = session.site, session.site.banks()
    homes = site.replicas * PAYERS_A_REPLICA
    pause = len(homes) * workload.MEAN_SIZE / rate
    payers = [
        Payer(session, f"g{number}", banks[number % len(banks)], home, pause, seed)
        for number, home in enumerate(homes)
    ]
    readers = [Reader(session, node, seed) for node in site.nodes]
    return [*(p.run for p in payers), *(r.run for r in readers), lambda: _keep_opening(session)]


def _start(session: Session, job: Callable[[], None]) -> threading.Thread:
    def guarded() -> None:
        try:
            job()
        except Exception as error:
            session.record.add(Stall(f"a client died: {error!r}"))
            raise

    thread = threading.Thread(target=guarded)
    thread.start()
    return thread


def _keep_opening(session: Session) -> None:
    """Opens an account each second, so that every epoch adds some."""
    lines, banks, replicas = Lines(session), session.site.banks(), session.site.replicas
    turn = 0
    while not session.stop.wait(1.0) and len(session.accounts) < MOST_ACCOUNTS:
        turn += 1
        number = len(session.accounts)
        account = NewAccount(f"late {number}", banks[number % len(banks)], "EUR", 1_000)
        body = {"accounts": [asdict(account)]}
        sent = lines.send(OPERATOR, replicas[turn % len(replicas)], "/v1/accounts", body)
        if sent and sent.response.status == 200:
            _note_opened(session, account)


def _note_opened(session: Session, account: NewAccount) -> None:
    session.record.add(Opened(asdict(account), time.monotonic()))
    session.accounts.append(account)
