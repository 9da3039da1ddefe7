"""A recovery says no more, and no less, of a loss than it has verified."""

import shutil

from kedge import Payment
from rigs.bank_programs import PAY, Desk, go_back_to, image_of
from rigs.operators import (
    CLEAN,
    await_archive,
    change,
    directory,
    kept,
    settle,
)
from rigs.outages import leader_first
from rigs.service import LONG, expect, require, within


def verdicts(dry_run):
    """Whether each bank's payments were found, by a dry run that passed or was refused."""
    return [bank.get("found") for bank in dry_run.json.get("error", dry_run.json).get("banks", [])]


def test_a_reconciled_loss_is_not_reported_again(site):
    service = site.service()
    desk = Desk(service, site.dir / "desk")
    require(desk.run(*PAY).ok, "no first payment")
    backup = image_of(service, site.dir / "backup")
    service.pay(100)
    require(desk.run(*PAY).ok, "no second payment")
    go_back_to(service, backup)
    require(not desk.run("accounts").ok, "the bank did not halt")
    desk.accept(service)
    desk.run("acknowledge", 1)
    again = desk.run(*PAY)
    expect(again.ok, "a payment after the reconciliation", again)
    service.seqno = again.json["results"][0]["seqno"]
    desk.run("accounts")
    settle(service)

    service.kill(*leader_first(service)[1:])
    service.lose_keepers()
    dry_run = service.recover("--dry-run")
    expect(False not in verdicts(dry_run), "no payment to be missed", verdicts(dry_run))


def test_an_idle_banks_lost_payments_are_not_called_found(isolated_site):
    service = isolated_site.service()
    *lost, survivor = leader_first(service)
    early = Desk(service, isolated_site.dir / "early", [survivor])
    require(early.run(*PAY).ok and early.run("accounts").ok, "the survivor heard of no payment")
    isolated_site.network.cut(service.ports_of(survivor), service.ports_of(*lost))
    with Desk(service, isolated_site.dir / "gateway", lost).client() as gateway:
        gateway.channel("gateway").pay([Payment("A", "B", 1, "EUR")] * 100)
    service.kill(*lost)
    service.lose_keepers()
    dry_run = service.recover("--dry-run")
    expect(True not in verdicts(dry_run), "no word that its payments are found", verdicts(dry_run))


def test_a_bank_that_called_a_cut_off_node_and_paid_on_is_not_called_found(isolated_site):
    service = isolated_site.service()
    *lost, survivor = leader_first(service)
    desk = Desk(service, isolated_site.dir / "desk", [service.leader()])
    require(desk.run(*PAY).ok, "no payment")
    service.pay(1)
    settle(service)
    isolated_site.network.cut(service.ports_of(survivor), service.ports_of(*lost))
    desk.urls = [f"https://127.0.0.1:{service.ports[survivor]}"]
    is_cut_off = within(LONG, lambda: service.call(survivor, "/v1/accounts/B")[0] != 200)
    require(is_cut_off, "it still answers")
    for _ in range(3):
        desk.run("accounts", timeout=1)
    # Not through a client, which may also call the survivor, and so tell it of these payments.
    service.names.remove(survivor)
    service.pay(100)
    service.kill(*lost)
    service.lose_keepers()
    for _ in range(2):
        said = within(LONG, lambda: verdicts(service.recover("--dry-run")))
        expect(said == [None], "no word on its payments", said)


def test_a_claim_that_is_held_says_nothing_of_the_banks_other_programs(isolated_site):
    service = isolated_site.service()
    *lost, survivor = leader_first(service)
    desk = Desk(service, isolated_site.dir / "desk", [survivor])
    require(desk.run(*PAY).ok, "no payment")
    service.pay(1)
    settle(service)
    isolated_site.network.cut(service.ports_of(survivor), service.ports_of(*lost))
    service.names.remove(survivor)
    service.pay(100)
    service.kill(*lost)
    service.lose_keepers()

    def banks():
        desk.run("accounts", timeout=1)
        dry_run = service.recover("--dry-run").json
        return [it for it in dry_run.get("error", dry_run).get("banks", []) if it["held"]]

    for _ in range(2):
        expect(held := within(LONG, banks), "its claim to be held", "no such word")
        expect(held[0]["found"] is None, "no word on its payments", held)


def test_a_backup_from_when_two_operators_were_needed_is_named_before_any_fence(site):
    (site.dir / "store").mkdir()
    service = site.service(archive=site.dir / "store", operators=3, operators_needed=2)
    service.pay(10)
    backup = service.back_up(site.dir / "backup")
    change(service, "key", "require", 1)
    service.pay(10)
    await_archive(service)
    service.kill()
    service.lose_keepers()
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start(*CLEAN)
    accepted = "--accept-loss-after", service.recover("--dry-run").json["error"]["last"]
    for refused in (service.recover("--dry-run", *accepted), service.recover(*accepted)):
        is_named = refused.names(f"{CLEAN[0]} missed changes")
        expect(not refused.ok and is_named, "a refusal that names the machine", refused)
    assert not any((service.node(name) / "marks").exists() for name in CLEAN), "a fence"
    service.stop(CLEAN[0])
    service.start(CLEAN[0], flags=["--hold"])
    recovery = service.recover(*accepted)
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)
    assert len(directory(service)["operator"]) == 3
