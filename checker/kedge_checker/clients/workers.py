"""Banks' workers that store nothing, behind a queue that delivers each message several times.

A message is a function of its number, and numbers follow the clock. So workers in separate
processes take the same ones at about the same moment, each to a replica of its own choice. They
are killed at random, and their successors know nothing of them.
"""

import itertools
import multiprocessing
import os
import random
import time
import uuid
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path

from kedge.model import Json
from kedge.transport import segment
from kedge_checker.clients import workload
from kedge_checker.clients.deals import Dealer
from kedge_checker.clients.session import Lines, Session
from kedge_checker.clients.site import Site
from kedge_checker.record import IdAnswer, IdCall, Stall, Writer

WORKERS, DEALERS = 3, 3
PERIOD = 0.02
"""Seconds from one message to the next."""
LONGEST_LIFE = 6.0
CANCELLED_SHARE = 0.2


@dataclass(frozen=True)
class Queue:
    banks: list[str]
    seed: int
    opened: float
    opened_millis: int
    """The same moment by the calendar."""

    def message(self, number: int) -> tuple[str, Json, bool]:
        """Its bank, its payment, and whether its customer also tries to cancel it."""
        rng = random.Random(f"{self.seed} message {number}")
        bank, accounts = rng.choice(self.banks), workload.first_accounts(self.banks)
        millis = self.opened_millis + int(number * PERIOD * 1000)
        dated = uuid.UUID(int=millis << 80 | 0x7000 << 64 | 1 << 63 | rng.getrandbits(62))
        uetr = uuid.UUID(int=rng.getrandbits(128), version=4)
        name = str(rng.choice([dated, uetr, f"é/{number} ?"]))
        own = [account for account in accounts if account.bank == bank]
        payment = workload.AWKWARD.payments(rng, f"message{number}", own, accounts)[0]
        return bank, payment | {"id": name}, rng.random() < CANCELLED_SHARE


def keep_killing(session: Session, directory: Path, seed: int) -> None:
    queue = Queue(session.site.banks(), seed, time.monotonic(), time.time_ns() // 1_000_000)
    rng, spawn = random.Random(f"{seed} workers"), multiprocessing.get_context("spawn")
    numbers = itertools.count()

    def hire(place: int) -> BaseProcess:
        arguments = session.site, session.trusted, directory, queue, next(numbers), os.getpid()
        job = _work if place < WORKERS else _deal
        worker = spawn.Process(target=job, args=arguments, daemon=True)
        worker.start()
        return worker

    def kill(worker: BaseProcess) -> None:
        if (worker.exitcode or 0) > 0:
            session.record.add(Stall("a worker died by itself"))
        worker.kill()
        worker.join()

    workers = [hire(place) for place in range(WORKERS + DEALERS)]
    while not session.stop.wait(rng.uniform(0, LONGEST_LIFE)):
        for place in rng.randrange(WORKERS), WORKERS + rng.randrange(DEALERS):
            kill(workers[place])
            workers[place] = hire(place)
    for worker in workers:
        kill(worker)


def _deal(site: Site, trusted: Path, directory: Path, queue: Queue, own: int, parent: int) -> None:
    session = Session(site, Writer(directory, f"worker{own}"), trusted)
    dealer = Dealer(session, random.Random(f"{queue.seed} worker {own}"))
    while os.getppid() == parent:
        dealer.take_turn(queue.seed, queue.opened)


def _work(site: Site, trusted: Path, directory: Path, queue: Queue, own: int, parent: int) -> None:
    session = Session(site, Writer(directory, f"worker{own}"), trusted)
    lines, rng = Lines(session), random.Random(f"{queue.seed} worker {own}")
    while os.getppid() == parent:
        newest, late = divmod(time.monotonic() - queue.opened, PERIOD)
        time.sleep(PERIOD - late)
        number = int(newest) if rng.random() < 0.7 else rng.randint(0, int(newest))
        bank, payment, is_recalled = queue.message(number)
        name, path = payment["id"], f"/v1/payments/{segment(payment['id'])}"
        verb = rng.choice(["pay", "pay", "pay", "read", *["cancel"] * 3 * is_recalled])
        if rng.random() < 0.03:
            payment["reference"] += " altered"
        requests: dict[str, tuple[str, Json | None]] = {
            "pay": ("/v1/payments", {"payments": [payment]}),
            "read": (path, None),
            "cancel": (f"{path}/cancel", {}),
        }
        session.record.add(IdCall(verb, bank, name, payment, time.monotonic()))
        if sent := lines.send(bank, rng.choice(site.replicas), *requests[verb]):
            status, body = sent.response.status, sent.json()
            answer = body["results"][0] if "results" in body else body
            told = IdAnswer(verb, bank, name, payment, sent.start, sent.end, status, answer)
            session.record.add(told)
