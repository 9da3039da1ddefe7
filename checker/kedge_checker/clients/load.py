"""Runs all the clients until told to stop."""

import multiprocessing
import signal
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path

from kedge import NewAccount
from kedge_checker.clients import workers, workload
from kedge_checker.clients.gateway import Gateway
from kedge_checker.clients.payer import Payer
from kedge_checker.clients.reader import PATIENCE, Reader
from kedge_checker.clients.session import Lines, Session
from kedge_checker.clients.site import TIMEOUT, Site
from kedge_checker.record import OPERATOR, Opened, Stall, Writer

PAYERS_A_REPLICA = 4
BULK_PROCESSES = 3
MOST_ACCOUNTS = 400

Job = Callable[[], None]


@dataclass(frozen=True)
class Load:
    rate: float
    """Payments a second in small and awkward requests."""
    bulk_rate: float
    """Payments a second besides, in large and plain ones."""
    seed: int
    gateways: bool
    """Whether each bank also runs the Python client, which must never halt."""


def command(site: Site, directory: Path, load: Load) -> list[str]:
    """Runs `record` in a process of its own."""
    words = [
        *(sys.executable, "-m", "kedge_checker", "record", "--dir", directory),
        *("--keys", site.keys, "--seed", load.seed),
        *("--rate", load.rate, "--bulk-rate", load.bulk_rate),
        *("--replicas", *site.replicas, "--mirrors", *site.mirrors),
        *["--gateways"] * load.gateways,
    ]
    return list(map(str, words))


def record(site: Site, directory: Path, load: Load, seconds: float | None) -> None:
    """Offers the load to a new ledger, for `seconds` or until a signal."""
    session = Session(site, Writer(directory, "clients"), directory / "identities")
    _stop_on_signals(session)
    session.trust_current_identity()
    session.accounts = workload.first_accounts(site.banks())
    bulk_accounts = workload.bulk_accounts(site.banks())
    with site.operator(site.replicas) as operator:
        for account in session.accounts:
            operator.open_accounts([account, *workload.idle_accounts(account)])
        operator.open_accounts(bulk_accounts)
    for account in session.accounts + bulk_accounts:
        _note_opened(session, account)

    # Bulk payers use the busy accounts too, so that the readers see what they do.
    bulk_accounts += [account for account in session.accounts if account.currency == "EUR"]
    fork = multiprocessing.get_context("fork")
    apart = []
    for part in range(BULK_PROCESSES):
        own = Session(
            site, Writer(directory, f"bulk{part}"), session.trusted, accounts=bulk_accounts
        )
        apart.append(fork.Process(target=_pay_in_bulk, args=(own, load, part)))
        apart[-1].start()
    if load.gateways:
        own = Session(
            site, Writer(directory, "gateways"), session.trusted, accounts=session.accounts
        )
        apart.append(fork.Process(target=_run_gateways, args=(own, load.seed)))
        apart[-1].start()
    jobs = [
        *_payers(session, workload.AWKWARD, load.rate, load.seed),
        *(Reader(session, node, load.seed, TIMEOUT).run for node in site.nodes),
        *(Reader(session, node, load.seed + 1, PATIENCE).run for node in site.mirrors),
        lambda: _keep_opening(session),
        lambda: workers.keep_killing(session, directory, load.seed),
    ]
    threads = [_start(session, job) for job in jobs]
    deadline = time.monotonic() + (seconds or float("inf"))
    while time.monotonic() < deadline and not session.stop.is_set():
        session.trust_current_identity()
        time.sleep(0.02)
    session.stop.set()
    for process in apart:
        process.terminate()
    for process in apart:
        process.join()
    for thread in threads:
        thread.join()


def _pay_in_bulk(session: Session, load: Load, part: int) -> None:
    """Runs in a process of its own, since one interpreter cannot carry the whole load."""
    payers = _payers(session, workload.BULK, load.bulk_rate, load.seed)
    _run_until_signal(session, payers[part::BULK_PROCESSES])


def _run_gateways(session: Session, seed: int) -> None:
    _run_until_signal(session, [Gateway(session, bank, seed).run for bank in session.site.banks()])


def _run_until_signal(session: Session, jobs: list[Job]) -> None:
    _stop_on_signals(session)
    for thread in [_start(session, job) for job in jobs]:
        while thread.is_alive():
            thread.join(0.1)  # A signal that another thread took is handled only between waits.


def _stop_on_signals(session: Session) -> None:
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: session.stop.set())


def _payers(session: Session, kind: workload.Workload, rate: float, seed: int) -> list[Job]:
    count = len(session.site.replicas) * PAYERS_A_REPLICA if rate else 0
    return [Payer(session, kind, number, rate / count, seed).run for number in range(count)]


def _start(session: Session, job: Job) -> threading.Thread:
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
            session.accounts.append(account)


def _note_opened(session: Session, account: NewAccount) -> None:
    session.record.add(Opened(asdict(account), time.monotonic()))
