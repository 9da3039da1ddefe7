"""Every replica and spare is destroyed while banks pay. None loses a payment, and none halts."""

import shutil
import signal
from contextlib import closing

import pytest

from rigs.bank_programs import Desk, pays, running
from rigs.disasters import (
    approval_of,
    destroy,
    expect_nothing_lost,
    kept_service,
    lose_everything,
    machine_images,
)
from rigs.gateways import Bank, ledger
from rigs.keepers import paying
from rigs.operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    await_evidence,
    code,
    directory,
    seats,
    settle,
)
from rigs.service import KEEPERS, THREE, empty, expect, require

OWN = (*THREE, "spare1")


def paying_banks(site, service):
    banks = []
    for account in ("G1", "G2", "G3"):
        service.operate(
            "open-accounts", "--bank=bank", "--currency=EUR", f"--credit-limit={10**9}", account
        )
        banks.append(
            site.enter_context(closing(Bank(service, site.dir / account, "banks/bank", account)))
        )
    return banks


def expect_as_told(service, banks):
    """Gives the seqnos of each reference in the ledger."""
    told = {reference: [seqno] for bank in banks for reference, seqno in dict(bank.told).items()}
    found = ledger(service)
    assert {reference: found.get(reference) for reference in told} == told
    return found


def pay_on(banks):
    for bank in banks:
        expect(bank.pays_or_halts() and not bank.halt, "payments", bank.halt or bank.last_error)


@pytest.mark.parametrize(
    "besides", ["nothing", "two keepers down", "a keeper rolled back", "the archive gone"]
)
def test_the_runbook_reopens_on_empty_machines_with_nothing_lost(site, besides):
    (archive := site.dir / "store").mkdir()
    service = kept_service(site, OWN, archive=archive, **APPROVALS)
    service.pay(2500)
    workers = {by: Desk(service, site.dir / by, THREE) for by in ("command", "python")}
    banks = paying_banks(site, service)
    if besides == "a keeper rolled back":
        put_back = machine_images(service, "keeper1")
        settle(service, *KEEPERS)
    if besides in ("two keepers down", "a keeper rolled back"):
        service.kill(*KEEPERS[3:])
    pay_on(banks)

    destroy(service, *OWN)
    if besides == "a keeper rolled back":
        put_back()
        service.start("keeper1", *KEEPERS[3:])
    if besides == "the archive gone":
        shutil.move(archive, site.dir / "gone")
    add_clean_machines(service)
    recovery = service.recover(*approval_of(service))
    said = [recovery.json.get(field) for field in ("completeness", "following")]
    expect(said == ["keepers", "keepers"], "the keepers' word", recovery.text[-900:])
    assert seats(recovery) == set(CLEAN) and set(recovery.json["lost"]) == set(OWN)

    pay_on(banks)
    assert [desk.pay(by) for by, desk in workers.items()] == ["settled"] * 2
    assert len(expect_as_told(service, banks)[""]) == 2502


def test_under_load_empty_machines_reopen_from_the_oldest_snapshot_and_no_bank_halts(site):
    service = kept_service(site, OWN, snapshot_every=250, **APPROVALS)
    service.pay(300)
    await_evidence(service, "replica1")
    oldest = min(service.back_up(site.dir / "backup").glob("snapshots/*.snapshot"))
    early, banks = service.seqno, paying_banks(site, service)
    with paying(service) as go_on:
        go_on(1500)
        pay_on(banks)
        lose_everything(service)
        recovery = service.recover(*approval_of(service), "--snapshot", oldest)
        said = [recovery.json.get(field) for field in ("completeness", "following")]
        expect(said == ["keepers", "keepers"], "the keepers' word", recovery.text[-900:])
        assert recovery.json["snapshot"]["seqno"] <= early and not recovery.json["rejected"]
        go_on()
        pay_on(banks)
    for bank in banks:
        bank.close()
        assert not bank.halt

    found = expect_as_told(service, banks)
    load = [seqnos for name, seqnos in found.items() if name and name.startswith("load-")]
    assert len(found[""]) == 300 and len(load) == service.paid - 300
    assert all(len(seqnos) == 1 for reference, seqnos in found.items() if reference)


def test_keepers_that_missed_one_recovery_serve_the_next(site):
    service = kept_service(site)
    desk = Desk(service, site.dir / "desk", THREE)
    service.kill(*KEEPERS[3:])
    service.pay(1200)
    lose_everything(service)
    expect_nothing_lost(service, service.recover())
    empty(service.data("keeper5"))
    service.start(*KEEPERS[3:])
    settle(service, *KEEPERS)
    service.kill(*KEEPERS[:2])
    service.pay(10)
    lose_everything(service, ("spare4", "spare5", "spare6"))
    expect_nothing_lost(service, service.recover())
    assert desk.pay("command") == "settled"


def test_good_disks_go_through_the_keepers_too_and_wait_for_no_mirror(site):
    service = kept_service(site, (*OWN, "mirror1"))
    service.pay(10)
    service.signal(signal.SIGSTOP, "mirror1")
    assert (dry_run := service.recover("--dry-run")).ok and not dry_run.names("mirror1")
    expect_nothing_lost(service, recovery := service.recover())
    assert {one["path"] for one in recovery.json["replicas"]} == {"memory"}
    service.signal(signal.SIGCONT, "mirror1")
    settle(service)
    assert not service.alarms()

    service.kill(*KEEPERS[:3])
    assert code(service.recover()) == "too_few_keepers"
    service.start(*KEEPERS[:3])
    service.pay(1)


def test_three_keepers_of_which_one_has_restarted_need_an_attestation(site):
    service = kept_service(site)
    service.pay(10)
    service.kill(*KEEPERS[2:])
    lose_everything(service)
    service.start("keeper3")
    refusal = service.recover()
    assert code(refusal) == "too_few_keepers" and refusal.names("--disks-intact")
    expect_nothing_lost(service, service.recover("--disks-intact"))


def test_without_keepers_is_refused_while_they_suffice_and_records_a_loss(site):
    service = kept_service(site, **APPROVALS)
    gateway = running(site, Desk(service, site.dir / "desk"))
    assert code(service.recover("--dry-run", "--without-keepers")) == "bad_settings"
    destroy(service, *KEEPERS[:3])
    service.add_empty_keepers()
    recovery = service.recover(*approval_of(service, "--without-keepers"))
    expect("loss_accepted" in recovery.json.get("completeness", {}), "a possible loss", recovery)
    assert recovery.names("never run again: keeper1, keeper2, keeper3")
    assert pays(gateway) == "settled"
    assert directory(service)["listed_keepers"] == service.keepers[-3:]
    assert service.recover(*approval_of(service)).json["completeness"] == "keepers"


def test_a_drill_neither_fences_nor_feeds_the_keepers(site):
    service = kept_service(site, OWN)
    service.pay(10)
    settle(service)
    require((drill := service.recover("--drill")).ok, drill)
    desk = Desk(service, site.dir / "desk", ["spare1"])
    shutil.copy(service.office / "drill.pem", desk.identity)
    assert desk.pay("command") == "settled"
    require(service.recover("--end-drill").ok, "the drill goes on")
    service.pay(1)
    lose_everything(service)
    expect_nothing_lost(service, service.recover())
