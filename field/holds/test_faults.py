"""Workers race each other and the deadlines, through elections, restarts and recoveries."""

import itertools
import random
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

from rigs.holds import HOUR, add_payee, decide, funds, hold, ledger, pay, payment
from rigs.keepers import counts
from rigs.service import LONG, THREE, empty, kedge, require, within

WORKERS, LIMIT = 4, 10**7
ENDINGS = {"settled", "released", "expired"}


class Scheme:
    """Places pairs of holds, decides each pair as one, and returns what may have settled."""

    def __init__(self, service):
        self.service, self.numbers, self.pairs = service, itertools.count(), []
        self.told, self.large, self.closed = [], set(), threading.Event()

    def work(self, seed):
        chance = random.Random(seed)
        self.place(chance)
        while not self.closed.is_set():
            chance.choice((self.place, self.decide, self.decide, self.send_back))(chance)

    def place(self, chance):
        pair = [str(next(self.numbers)) for _ in range(2)]
        amounts, ms = (1, chance.randint(1, 9)), chance.choice((1, 30, 300, HOUR, HOUR))
        if ms < HOUR and chance.random() < 0.3:
            # Only one such fits at a time. None is confirmed, so the funds never run out.
            amounts = 1, LIMIT // 2
            self.large.add(pair[0])
        self.told += pay(self.service, list(map(hold, pair, amounts, (ms, ms))), atomic=True)
        self.pairs.append(pair)

    def decide(self, chance):
        pair = chance.choice(self.pairs[-3:] if chance.random() < 0.7 else self.pairs)
        confirm = chance.random() < 0.6 and pair[0] not in self.large
        self.told += decide(self.service, pair, confirm, atomic=True)

    def send_back(self, chance):
        original = {"bank": "bank", "id": chance.choice(self.pairs[-4:])[0]}
        back = payment(str(next(self.numbers)), returns=original) | {"from": "other", "to": "bank"}
        self.told += pay(self.service, [back], "other")

    def goes_on(self):
        """Waits until new holds have ended in each way."""
        since = next(self.numbers)

        def has_gone_on():
            new = [each["status"] for each in self.told if int(each["id"]) > since]
            return len(new) > 60 and set(new) >= ENDINGS

        require(within(LONG, has_gone_on), "the workers get no answers")


def check_each_step(payments):
    """Gives the payer's funds at the end."""
    balance, open_holds = 0, {}
    for each in payments:
        if each["status"] == "held":
            open_holds[each["seqno"]] = each
        elif "held_at" in each:
            held = open_holds.pop(each["held_at"])
            assert (each["id"], each["amount"]) == (held["id"], held["amount"])
            assert (each["status"] == "expired") == (each["time"] >= held["expires"])
        if each["status"] == "settled":
            balance += each["amount"] if each["to"] == "bank" else -each["amount"]
        reserved = sum(held["amount"] for held in open_holds.values())
        assert balance - reserved >= -LIMIT
    return balance, reserved


def test_every_hold_ends_once_and_as_its_banks_were_told(site):
    service = add_payee(site.service(snapshot_every=40), LIMIT)
    scheme = Scheme(service)
    with ThreadPoolExecutor(WORKERS) as pool:
        workers = pool.map(scheme.work, range(WORKERS))
        try:
            scheme.goes_on()
            service.kill(leader := service.leader())
            scheme.goes_on()
            service.start(leader)
            require(service.opens(LONG), "a replica did not come back")
            service.kill()
            service.start()
            scheme.goes_on()
            require(
                within(LONG, lambda: all(counts(service, it) for it in service.keepers)), "asleep"
            )
            service.kill(*THREE)
            for name in THREE:
                empty(service.data(name))
            service.start(*THREE)
            require((recovered := service.recover()).ok, recovered)
            scheme.goes_on()
        finally:
            scheme.closed.set()
            list(workers)
    scheme.told += decide(service, list(itertools.chain(*scheme.pairs)), confirm=False)

    payments = ledger(service)
    assert check_each_step(payments) == funds(service) == (funds(service)[0], 0)
    recorded = {(each["id"], each["seqno"], each["status"]) for each in payments}
    told = [each for each in scheme.told if each["status"] != "refused"]
    assert {(each["id"], each["seqno"], each["status"]) for each in told} <= recorded
    lives = defaultdict(list)
    for each in payments:
        lives[each["id"]].append(each["status"])
    for first, second in scheme.pairs:
        assert lives[first] == lives[second]
        assert lives[first] in (["rejected"], *(["held", ending] for ending in ENDINGS))
    refused = {each["id"] for each in scheme.told if each["status"] == "refused"}
    assert all(lives[id] == ["rejected"] for id in refused)
    settled = (each for each in payments if each["status"] == "settled")
    returned = Counter(each["returns"]["id"] for each in settled if "returns" in each)
    assert all(count == 1 and lives[id][-1] == "settled" for id, count in returned.items())

    require(service.opens(LONG), "a node lags")
    service.stop()
    audit = kedge("audit", "--data", service.data("keeper1"), "--identity", service.identity)
    assert audit.ok, audit
