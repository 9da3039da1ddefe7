"""Each disaster of the runbook, step by step, on the sample cluster while banks pay.

The operator's key has been rotated and a bank added since `office/` was last copied, and that
copy is all that the operator has.
"""

import itertools
import shutil
import threading
from contextlib import closing

import pytest
from bank_programs import Desk
from operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    await_archive,
    change,
    code,
    copy_office,
    directory,
    killed_recovery,
    loss_after,
    planned,
    put_office_back,
    rotate_operator,
    seats,
    settle,
)
from rig import LONG, SAMPLE, expect, require, within

from kedge import Halted, OutcomeUnknown, Payment, Unavailable

MIRRORS = ["mirror1", "mirror2"]
LISTED_OPERATOR = "operators/operator2"
STEPS = ["fence", "choose", "mint", "record", "publish", None]


def in_sites(*sites):
    return [name for name, site in SAMPLE.items() if site in sites]


class Bank:
    """A gateway that pays until it is closed. After a halt it waits to be started again."""

    def __init__(self, service, folder, key, account):
        self.desk = Desk(service, folder, caller=key)
        self.account, self.told, self.last_error = account, {}, None
        self._numbers, self._closing = itertools.count(), threading.Event()
        self.start()

    def start(self):
        self.halt, self._thread = None, threading.Thread(target=self._pay)
        self._thread.start()

    def close(self):
        self._closing.set()
        self._thread.join()

    def pays_or_halts(self):
        before = len(self.told)
        return within(LONG, lambda: self.halt or len(self.told) > before + 1)

    def _pay(self):
        with self.desk.client(patience=2) as client:
            channel = reference = None
            while not self._closing.wait(0.01):
                reference = reference or f"{self.account} {next(self._numbers)}"
                try:
                    channel = channel or client.channel("gateway")
                    (outcome,) = channel.pay([Payment(self.account, "B", 1, "EUR", reference)])
                    self.told[reference], reference = outcome.seqno, None
                except (Unavailable, OutcomeUnknown) as error:
                    self.last_error = error
                except Halted as halt:
                    self.halt = halt
                    return


@pytest.fixture
def sample(site):
    """The service, and its two banks at work."""
    (site.dir / "store").mkdir()
    names = SAMPLE | dict.fromkeys(MIRRORS)
    service = site.service(names=names, archive=site.dir / "store", **APPROVALS)
    older = copy_office(service, "older")
    rotate_operator(service)
    service.new_key("late")
    change(service, "bank", "add", "late", service.office / "late.pem")
    service.operate(
        "open-accounts", "--bank=late", "--currency=EUR", f"--credit-limit={10**9}", "L"
    )
    service.pay(1)
    settle(service)
    await_archive(service)
    banks = [
        site.enter_context(closing(Bank(service, site.dir / account, key, account)))
        for key, account in (("banks/bank", "A"), ("late", "L"))
    ]
    require(all(bank.pays_or_halts() and not bank.halt for bank in banks), "a bank does not pay")
    put_office_back(service, older)
    return service, banks


def status(service, name):
    return service.call(name, "/v1/status", caller=LISTED_OPERATOR)[1]


def use_a_listed_key(service):
    for kind in ("pem", "key"):
        shutil.copy(
            service.office / f"{LISTED_OPERATOR}.{kind}", service.office / f"operator.{kind}"
        )


def plan_as_advised(service):
    refusal = planned(service, "--accept-loss")[0]
    expect(code(refusal) == "not_admitted", "a refusal of the revoked key", refusal)
    use_a_listed_key(service)
    dry_run, plan = planned(service, "--accept-loss")
    expect(dry_run.ok, "a plan", dry_run)
    return dry_run, plan


def ledger(service):
    """Each payment's reference, with its seqnos."""
    desk, found = Desk(service, service.office.parent / "audit", caller=LISTED_OPERATOR), {}
    with desk.client() as operator:
        for each in operator.transactions(reconciled=2**32):
            found.setdefault(each.get("reference"), []).append(each["seqno"])
    return found


def every_bank_pays_and_has_lost_nothing(service, banks, before, held):
    """`before` is what each bank had been told at the disaster, and a survivor `held` so much."""
    for bank in banks:
        expect(bank.pays_or_halts(), "a bank that pays", bank.last_error)
    found = ledger(service)
    for bank, told in zip(banks, before, strict=True):
        lost = {seqno for reference, seqno in told.items() if found.get(reference) != [seqno]}
        expect(all(seqno > held for seqno in lost), f"each payment up to {held}, once", lost)
        expect(bool(bank.halt) == bool(lost), f"a halt only for a loss: {lost}", bank.halt)
        if bank.halt:
            bank.desk.accept(service)
            bank.start()
            expect(bank.pays_or_halts() and not bank.halt, "a bank that pays", bank.halt)


def test_a_lost_site_is_replaced_with_spares(sample):
    service, banks = sample
    service.kill(*in_sites("north"))
    use_a_listed_key(service)
    for lost, spare in zip(in_sites("north"), in_sites("south"), strict=True):
        change(service, "replica", "replace", lost, spare)
    voters = status(service, "spare1")["voters"]
    expect(set(voters) == set(in_sites("east", "west", "south")), "the spares' votes", voters)
    told = [dict(bank.told) for bank in banks]
    every_bank_pays_and_has_lost_nothing(service, banks, told, held=float("inf"))


@pytest.mark.parametrize("killed_after", STEPS)
@pytest.mark.parametrize(
    "sites",
    [("north", "east"), ("north", "east", "west"), ("north", "east", "west", "south")],
    ids=["two sites", "every replica", "ransomware"],
)
def test_a_recovery_ends_with_every_bank_paying(sample, sites, killed_after):
    service, banks = sample
    lost, operators = in_sites(*sites), directory(service)["operator"]
    service.kill(*lost)
    survivors = [name for name in service.names if name not in lost]
    held = max(status(service, name).get("commit", 0) for name in survivors)
    if len(sites) == 2:  # Three sites had each payment.
        held = float("inf")
    if survivors == MIRRORS:
        add_clean_machines(service)
    dry_run, plan = plan_as_advised(service)
    told = [dict(bank.told) for bank in banks]
    if killed_after:
        killed_recovery(service, killed_after, "--approved", plan)
    recovery = service.recover("--approved", plan)
    expect(recovery.ok, "a recovery", recovery)
    said, done = ((loss_after(it), seats(it), it.json["following"]) for it in (dry_run, recovery))
    expect(said == done, said, done)
    expect(seats(recovery) <= {*survivors, *CLEAN}, "no seat for a lost machine", seats(recovery))
    every_bank_pays_and_has_lost_nothing(service, banks, told, held)
    after = directory(service)["operator"]
    expect(after == operators, operators, after)
