"""Each disaster of the runbook, step by step, on the sample cluster while banks pay.

The operator's key has been rotated and a bank added since `office/` was last copied, and that
copy is all that the operator has.
"""

import shutil
from contextlib import closing

import pytest

from rigs.gateways import Bank, ledger
from rigs.operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    await_archive,
    change,
    code,
    copy_office,
    directory,
    is_lossless,
    killed_recovery,
    loss_after,
    planned,
    put_office_back,
    rotate_operator,
    seats,
    settle,
    use_a_listed_key,
)
from rigs.service import LONG, SAMPLE, expect, require, within

MIRRORS = ["mirror1", "mirror2"]
LISTED_OPERATOR = "operators/operator2"
STEPS = ["fence", "choose", "mint", "record", "publish", None]


def in_sites(*sites):
    return [name for name, site in SAMPLE.items() if site in sites]


@pytest.fixture
def sample(site):
    """The service, and its two banks at work."""
    (site.dir / "store").mkdir()
    names = SAMPLE | dict.fromkeys(MIRRORS)
    service = site.service(names=names, archive=site.dir / "store", **APPROVALS)
    older = copy_office(service, "older")
    rotate_operator(service)
    service.operators = directory(service)["operator"]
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


def commit_of(service, name):
    commit = within(LONG, lambda: status(service, name).get("commit"))
    require(commit, f"{name} gives no status")
    return commit


def plan_as_advised(service):
    flags = ["--accept-loss"] * service.needs_last_resort
    refusal = planned(service, *flags)[0]
    expect(code(refusal) == "not_admitted", "a refusal of the revoked key", refusal)
    use_a_listed_key(service)
    dry_run, plan = planned(service, *flags)
    expect(dry_run.ok, "a plan", dry_run)
    return dry_run, plan


def every_bank_pays_and_has_lost_nothing(service, banks, held):
    """A survivor `held` the ledger up to that seqno."""
    for bank in banks:
        expect(bank.pays_or_halts(), "a bank that pays", bank.last_error)
    told, found = [dict(bank.told) for bank in banks], ledger(service, LISTED_OPERATOR)
    doubled = {reference for reference, seqnos in found.items() if reference and len(seqnos) > 1}
    expect(not doubled, "no payment twice", doubled)
    for bank, its in zip(banks, told, strict=True):
        lost = {seqno for reference, seqno in its.items() if found.get(reference) != [seqno]}
        expect(all(seqno > held for seqno in lost), f"each payment up to {held}", lost)
        expect(bank.halt or not lost, "a halt at a loss", lost)
        if bank.halt:
            expect(bank.checkpoint() > held, "no halt of a bank that lost nothing", bank.halt)
            bank.desk.accept(service)
            bank.start()
            expect(bank.pays_or_halts() and not bank.halt, "a bank that pays", bank.halt)


def recover(service, banks, held, killed_after=None):
    survivors = list(filter(service.is_running, service.names))
    if not set(survivors) & set(SAMPLE):
        add_clean_machines(service)
    dry_run, plan = plan_as_advised(service)
    if killed_after:
        killed_recovery(service, killed_after, "--approved", plan)
    recovery = service.recover("--approved", plan)
    expect(recovery.ok, "a recovery", recovery)
    said, done = (
        (is_lossless(it) or loss_after(it), seats(it), it.json["following"])
        for it in (dry_run, recovery)
    )
    expect(said == done, said, done)
    expect(seats(recovery) <= {*survivors, *CLEAN}, "no seat for a lost machine", seats(recovery))
    every_bank_pays_and_has_lost_nothing(service, banks, held)
    operators = directory(service)["operator"]
    expect(operators == service.operators, service.operators, operators)


def test_a_lost_site_is_replaced_with_spares(sample):
    service, banks = sample
    service.kill(*in_sites("north"))
    use_a_listed_key(service)
    for lost, spare in zip(in_sites("north"), in_sites("south"), strict=True):
        change(service, "replica", "replace", lost, spare)
    due = set(in_sites("east", "west", "south"))
    vote = within(LONG, lambda: set(status(service, "spare1").get("voters", [])) == due)
    expect(vote, "the spares' votes", status(service, "spare1"))
    every_bank_pays_and_has_lost_nothing(service, banks, held=float("inf"))


@pytest.mark.parametrize("killed_after", STEPS)
@pytest.mark.parametrize(
    "sites",
    [("north", "east"), ("north", "east", "west"), ("north", "east", "west", "south")],
    ids=["two sites", "every replica", "ransomware"],
)
def test_a_recovery_ends_with_every_bank_paying(sample, sites, killed_after):
    service, banks = sample
    service.kill(*in_sites(*sites))
    recover(service, banks, float("inf"), killed_after)


@pytest.mark.parametrize("killed_after", STEPS)
def test_so_does_the_last_resort(sample, killed_after):
    service, banks = sample
    service.kill(*in_sites("north", "east"))
    service.lose_keepers()
    held = max(commit_of(service, name) for name in in_sites("west", "south"))
    recover(service, banks, held, killed_after)


def test_banks_whose_last_payments_no_survivor_had_halt_and_then_pay(site, sample):
    service, banks = sample
    held = max(commit_of(service, name) for name in in_sites("south"))
    service.stop(*in_sites("south"))
    away = (site.dir / "store").rename(site.dir / "away")
    require(all(bank.pays_or_halts() for bank in banks), "a bank does not pay")
    service.kill(*in_sites("north", "east", "west"))
    service.lose_keepers()
    shutil.rmtree(site.dir / "store", ignore_errors=True)
    away.rename(site.dir / "store")
    service.start(*in_sites("south"))
    recover(service, banks, held)
