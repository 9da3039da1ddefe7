"""The service key alone makes no snapshot count, for any restore."""

import shutil

import pytest

from rigs.disasters import kept_service, lose_everything
from rigs.forged_snapshots import Forgery, append_to_log
from rigs.intruder import TIME_PASSED, UNSIGNED, Intruder
from rigs.operators import await_evidence
from rigs.service import KEEPERS, LONG, THREE, expect, kedge, require, within

YOUNG, GROWN = 5, 1300
AGES = pytest.mark.parametrize("payments", [YOUNG, GROWN], ids=["young", "grown"])
FEW = KEEPERS[:3]


def broken_into(site, payments, frees_operators=False, **settings):
    service = site.service(names=[*THREE, *FEW], snapshot_every=500, **settings)
    service.pay(payments)
    if payments == GROWN:
        await_evidence(service, *THREE)
    service.await_keepers()
    return service, Forgery(Intruder(service), frees_operators)


def expect_true_balance(service, recovery):
    expect(recovery.json.get("completeness") == "keepers", "the keepers' word", recovery)
    expect(service.balance() == service.paid, f"the balance {service.paid}", service.balance())


def names(report, forgery):
    return any(it["file"].endswith(forgery.name) for it in report.json.get("rejected", []))


def drill(service, data):
    balances = data.with_suffix(".csv")
    done = kedge("rehearse", "--data", data, "--identity", service.identity, "--balances", balances)
    return done, done.ok and balances.read_text()


def audit_since(service, data, seqno):
    return kedge("audit", "--data", data, "--identity", service.identity, "--since", seqno)


def test_keepers_that_must_restore_take_none_from_a_replica(site):
    service = kept_service(site, snapshot_every=500)
    service.pay(YOUNG)
    service.await_keepers()
    forgery = Forgery(intruder := Intruder(service))
    forgery.plant(service.data(intruder.name))
    service.start(intruder.name)
    intruder.add_block([UNSIGNED])
    require(not intruder.deliver().holders, "a keeper holds his false block")
    refused = within(LONG, lambda: all("has refused it" in service.log(it) for it in KEEPERS))
    require(refused, "a keeper has not restored")

    lose_everything(service)
    expect_true_balance(service, service.recover())


@AGES
@pytest.mark.parametrize("is_beyond", [True, False], ids=["beyond the log", "over another leaf"])
def test_no_drill_audit_or_keeper_believes_his_receipt(site, payments, is_beyond):
    service, forgery = broken_into(site, payments)
    if not is_beyond:
        forgery.intruder.add_block([TIME_PASSED])
        require(forgery.intruder.deliver().holders == list(FEW), "a keeper refused his block")
    service.kill()
    copy = shutil.copytree(service.data(FEW[0]), site.dir / "copy")
    require(true := drill(service, copy)[1], "no drill")
    for data in copy, *map(service.data, FEW):
        forgery.plant(data)

    drilled, balances = drill(service, copy)
    expect(
        balances == true and names(drilled, forgery), "true balances, and its name", drilled.text
    )
    for audit in service.offline("audit", copy), audit_since(service, copy, forgery.cut.size + 1):
        expect(not audit.ok and audit.names(forgery.name), "an audit that names it", audit.text)
    service.start(*FEW)
    service.await_keepers()
    lose_everything(service)
    expect_true_balance(service, service.recover())


@AGES
@pytest.mark.parametrize("frees_operators", [False, True], ids=["all sign", "he says none do"])
def test_nor_the_evidence_that_he_adds_to_their_log(site, payments, frees_operators):
    service, forgery = broken_into(site, payments, frees_operators)
    forgery.record()
    service.kill()
    copy = shutil.copytree(service.data(FEW[0]), site.dir / "copy")
    for data in copy, *map(service.data, FEW):
        forgery.plant(data)
        append_to_log(data, forgery.entries)

    for refused in drill(service, copy)[0], audit_since(service, copy, forgery.cut.size + 1):
        expect(not refused.ok and refused.names("ledger_damaged"), "a refusal", refused.text)
    service.start(*FEW)
    refused = within(LONG, lambda: all("has refused it" in service.log(it) for it in FEW))
    expect(refused, "that each keeper refuses his block", service.describe())
    service.await_keepers()
    lose_everything(service)
    expect_true_balance(service, service.recover())


@AGES
@pytest.mark.parametrize("is_named", [True, False], ids=["named", "in the archive"])
def test_clean_machines_pass_it_over(site, payments, is_named):
    (archive := site.dir / "store").mkdir()
    service, forgery = broken_into(site, payments, archive=archive)
    file = forgery.plant(site.dir / "his" if is_named else archive)
    flags = ("--snapshot", file) if is_named else ()
    lose_everything(service)

    if is_named:
        dry_run = service.recover("--dry-run", *flags)
        said = dry_run.names(f"{file} is passed over") and dry_run.names("replay the whole ledger")
        expect(dry_run.ok and said, "a dry run that announces a full replay", dry_run.text)
    expect_true_balance(service, recovery := service.recover(*flags))
    expect(not is_named or names(recovery, forgery), "a report that names it", recovery.text)
