"""Holds, atomic groups and returns, from workers that store nothing.

A deal is a function of its number, and numbers follow the clock. So one worker confirms a hold
while another refuses it, or its deadline passes, and both try to return it.
"""

import random
import time
from dataclasses import dataclass

from kedge import NewAccount, Payment
from kedge.model import Json
from kedge.transport import segment
from kedge_checker.clients import workload
from kedge_checker.clients.session import Lines, Session
from kedge_checker.record import IdAnswer, IdCall

PERIOD = 0.1
"""Seconds from one deal to the next."""
HOLD_MILLIS = [1, 20, 100, 500, 3000, 8000]
RECENT = 80
"""The deals whose holds may still be open."""


@dataclass(frozen=True)
class Deal:
    """Several legs are atomic, and so is every decision on them."""

    bank: str
    legs: list[Json]
    payees: list[str]
    """The bank of each leg's payee."""
    decider: str


def draw(banks: list[str], seed: int, number: int) -> Deal:
    rng = random.Random(f"{seed} deal {number}")
    bank, currency = rng.choice(banks), rng.choice(["EUR"] * 6 + ["USD", "XAU"])
    accounts = [each for each in workload.first_accounts(banks) if each.currency == currency]
    own = [account for account in accounts if account.bank == bank]
    pairs = [(rng.choice(own), rng.choice(accounts)) for _ in range(rng.choice([1, 1, 2, 3]))]
    if len(own) > 2 and rng.random() < 0.15:
        pairs = list(zip(own, [*own[1:], own[0]], strict=True))  # Only its net is covered.
    named = rng.choice(banks) if len(pairs) > 1 or rng.random() < 0.3 else None
    held_share = rng.choice([0, 0.5, 1, 1, 1])

    def leg(index: int, payer: NewAccount, payee: NewAccount) -> Json:
        amount = rng.randint(1, workload.LARGEST if currency == "XAU" else 1_000)
        name = f"deal{number}/{index}"
        terms = Payment(payer.id, payee.id, amount, currency, name, id=name).to_json()
        hold = {"ms": rng.choice(HOLD_MILLIS)} | ({"decider": named} if named else {})
        return terms | ({"hold": hold} if rng.random() < held_share else {})

    legs = [leg(index, *pair) for index, pair in enumerate(pairs)]
    payees = [payee.bank for _, payee in pairs]
    return Deal(bank, legs, payees, named or payees[0])


def return_of(deal: Deal, attempt: int) -> Deal:
    """Each attempt at returning the first leg has an id of its own. Some are for too much."""
    paid = deal.legs[0]
    name = f"{paid['id']} back {attempt}"
    rng = random.Random(name)
    amount = min(max(paid["amount"] + rng.choice([0, 0, 0, -1, 1]), 1), workload.LARGEST)
    back = Payment(paid["to"], paid["from"], amount, paid["currency"], name, id=name).to_json()
    back["returns"] = {"bank": deal.bank, "id": paid["id"]}
    if rng.random() < 0.4:
        back["hold"] = {"ms": rng.choice(HOLD_MILLIS)}
    return Deal(deal.payees[0], [back], [deal.bank], deal.bank)


class Dealer:
    def __init__(self, session: Session, rng: random.Random) -> None:
        self._session, self._lines, self._rng = session, Lines(session), rng

    def take_turn(self, seed: int, opened: float) -> None:
        rng = self._rng
        periods, late = divmod(time.monotonic() - opened, PERIOD)
        time.sleep(PERIOD - late)
        newest = int(periods)
        oldest = rng.choice([newest, newest, max(newest - RECENT, 0), 0])
        deal = draw(self._session.site.banks(), seed, rng.randint(oldest, newest))
        self._handle(deal)
        if rng.random() < 0.5:
            self._handle(return_of(deal, rng.randrange(3)))

    def _handle(self, deal: Deal) -> None:
        rng, atomic = self._rng, {"atomic": len(deal.legs) > 1}
        if rng.random() < 0.8:
            body = {"payments": deal.legs} | atomic
            self._call("pay", deal.bank, deal, deal.legs, "/v1/payments", body)
        if (held := [leg for leg in deal.legs if "hold" in leg]) and rng.random() < 0.6:
            verb = rng.choice(["confirm", "confirm", "refuse"])
            word = {"bank": deal.bank, "confirm": verb == "confirm"}
            body = {"decisions": [word | {"id": leg["id"]} for leg in held]} | atomic
            self._call(verb, deal.decider, deal, held, "/v1/decisions", body)
        leg, payee = rng.choice(list(zip(deal.legs, deal.payees, strict=True)))
        verb, caller = rng.choice([("read", deal.bank), ("read as payee", payee)])
        self._call(verb, caller, deal, [leg], f"/v1/payments/{segment(leg['id'])}?bank={deal.bank}")

    def _call(
        self,
        verb: str,
        caller: str,
        deal: Deal,
        legs: list[Json],
        path: str,
        body: Json | None = None,
    ) -> None:
        record, group = self._session.record, [leg["id"] for leg in legs if len(legs) > 1]
        for leg in legs:
            record.add(IdCall(verb, deal.bank, leg["id"], leg, time.monotonic(), group))
        node = self._rng.choice(self._session.site.replicas)
        if sent := self._lines.send(caller, node, path, body):
            told = sent.start, sent.end, sent.response.status
            results = sent.json().get("results", [sent.json()] * len(legs))
            for leg, result in zip(legs, results, strict=True):
                record.add(IdAnswer(verb, deal.bank, leg["id"], leg, *told, result))
