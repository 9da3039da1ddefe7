"""A recovery keeps all that survived, and says truly what it lost."""

import re
import shutil
import signal

import pytest

from rigs.disasters import expect_nothing_lost
from rigs.operators import (
    APPROVALS,
    CLEAN,
    FIVE,
    add_clean_machines,
    await_archive,
    code,
    copy_office,
    kept,
    killed_recovery,
    loss_after,
    planned,
    printed,
    put_office_back,
    seats,
    settle,
    take_images,
    warnings,
)
from rigs.outages import lose_disks, pay_while_pausing
from rigs.service import LONG, THREE, empty, expect, require, within


def with_archive(site, **settings):
    (site.dir / "archive").mkdir()
    return site.service(archive=site.dir / "archive", **settings)


def test_loss_begins_before_a_deposed_leaders_tail(site):
    service = site.service(names=FIVE)
    service.pay(100)
    settle(service)
    shared, leader = service.seqno, service.leader()
    others = [name for name in FIVE if name != leader]
    payments = [{"from": "A", "to": "B", "amount": 7, "currency": "EUR"}] * 300
    pay_while_pausing(service, leader, others, payments)
    service.kill()
    service.start(*others, *service.keepers)
    service.pay(200)
    first_lost = service.seqno - 199
    service.kill(*others)
    service.lose_keepers()

    service.start(leader)
    add_clean_machines(service)
    recovery = service.recover_as_advised()
    require(recovery.ok and recovery.json["seqno"] >= shared + 300, f"no tail: {recovery}")
    after = loss_after(recovery)
    expect(shared <= after < first_lost, f"a loss from {first_lost} on", f"one after {after}")
    row = printed("recoveries", "--dir", service.office).splitlines()[-1].split()
    expect(str(after) == row[-6], f"{after} under 'last kept'", row)


def test_going_back_records_the_loss_from_where_the_successor_parted(site):
    """Only the operator's folder remembers a successor that never reached the archive."""
    service = with_archive(site)
    service.pay(100)
    settle(service)
    service.kill("replica3")
    service.pay(500)
    await_archive(service)
    service.kill("replica1", "replica2")
    service.lose_keepers()
    (site.dir / "archive").rename(site.dir / "away")
    for name in ("replica1", "replica2"):
        empty(service.data(name))
    service.start()
    first = service.recover_as_advised("--without-archive")
    require(first.ok, first)
    service.pay(200)

    service.kill()
    service.lose_keepers()
    shutil.rmtree(site.dir / "archive", ignore_errors=True)
    (site.dir / "away").rename(site.dir / "archive")
    for name in THREE:
        empty(service.data(name))
    service.start()
    (earlier,) = service.office.glob("service.before-*.pem")
    back = service.recover_as_advised("--identity", earlier)
    require(back.ok and kept(service) == 600, back)
    expect(loss_after(back) == loss_after(first), f"a loss after {loss_after(first)}", back.json)


def test_abandoned_attempt_is_not_finished_over_later_payments(site):
    service = site.service(names=FIVE)
    service.pay(100)
    settle(service)
    service.signal(signal.SIGSTOP, *(frozen := (*FIVE[1:], *service.keepers)))
    service.lose_keepers(but=frozen)
    add_clean_machines(service, CLEAN[:2])
    last = service.recover("--dry-run").json["error"]["last"]
    killed_recovery(service, "record", "--accept-loss-after", last)
    service.signal(signal.SIGCONT, *frozen)
    service.take_keepers_back()
    service.pay(500)

    for flags in (["--dry-run"], [], ["--accept-loss-after", last]):
        refused = service.recover("--without-keepers", *flags)
        expect(not refused.ok, f"a refusal of {flags}", refused)
    expect(service.try_to_pay(seconds=LONG), "the service to run on", "no payment")
    expect_nothing_lost(service, service.recover())


def test_going_back_behind_a_successor_is_a_loss_however_many_disks_are_left(site):
    service = with_archive(site, names=(*THREE, "mirror1"), **APPROVALS)
    service.pay(100)
    settle(service)
    await_archive(service)
    service.kill(*THREE)
    service.lose_keepers()
    add_clean_machines(service)
    old_office = copy_office(service, "old")
    first = service.recover("--approved", planned(service, "--accept-loss")[1])
    require(first.ok, first)
    service.pay(500)
    settle(service, "mirror1")
    service.kill(*CLEAN)
    service.lose_keepers()
    put_office_back(service, old_office)
    service.start(*THREE)

    stale = service.recover("--dry-run")
    expect(code(stale) == "stale_identity", "stale_identity", stale)
    flags = ["--supersede", first.json["fingerprint"]]
    offer = service.recover("--dry-run", *flags)
    expect("last" in offer.json.get("error", {}), "the offer of a loss", offer)
    _, plan = planned(service, *flags, "--accept-loss-after", offer.json["error"]["last"])
    back = service.recover("--approved", plan)
    expect(back.ok and loss_after(back) == loss_after(first), "the loss on record", back)


def rolled_back(site, meanwhile):
    """Every disk and keeper goes back to 100 payments, after `meanwhile` has seen 600."""
    service = with_archive(site)
    service.pay(100)
    settle(service)
    service.stop()
    put_back = take_images(service, *service.names)
    service.start()
    early = service.seqno
    service.pay(500)
    settle(service)
    await_archive(service)
    seen = meanwhile(service, early)
    service.kill()
    put_back()
    return service, seen


def test_floor_binds_although_every_disk_is_there(site):
    def checkpoint(service, _):
        newest = service.ask("/v1/checkpoint")[1]
        return f"{newest['seqno']}:{newest['root']}"

    service, floor = rolled_back(site, checkpoint)
    service.lose_keepers()
    service.start(flags=["--hold"])
    recovery = service.recover_as_advised("--floor", floor)
    expect(recovery.ok and kept(service) == 600, "the history that holds the floor", recovery)


def test_receipt_binds_all_that_it_covers(site):
    def receipt(service, seqno):
        path = site.dir / "early.receipt"
        require(service.as_bank("receipt", seqno, "--out", path).ok, "no receipt")
        return path

    service, path = rolled_back(site, receipt)
    service.start()
    service.pay(600, "other")
    recovery = service.recover("--receipts", path)
    expect(code(recovery) == "receipt_not_in_ledger", "receipt_not_in_ledger", recovery)


def test_disks_are_compared_by_their_roots_to_date_a_loss(site):
    seven = [f"replica{number}" for number in range(1, 8)]
    service = site.service(names=seven)
    service.pay(100)
    settle(service)
    service.kill()
    put_back, shared = take_images(service, *seven[:5], *service.keepers), service.seqno
    service.start()
    service.pay(20)
    service.pay(20)
    settle(service)
    first_lost = service.seqno - 39
    service.kill()
    put_back()
    for name in seven[:5]:  # Whole machines go back, or their marks would keep them from reopening.
        (service.node(name) / "marks").unlink()
    service.start(*seven[:5], *service.keepers)
    service.pay(200, "other")
    service.kill(*seven[:5])
    service.lose_keepers()
    service.start(flags=["--hold"])
    recovery = service.recover_as_advised()
    after = loss_after(recovery) or 0
    expect(shared <= after < first_lost, f"a loss from {first_lost} on", recovery.json)


@pytest.mark.parametrize("step", ["record", "publish"])
def test_rerun_reports_all_that_the_killed_run_did(site, step):
    service = site.service()
    service.pay(100)
    settle(service)
    service.kill("replica2", "replica3")
    service.lose_keepers()
    add_clean_machines(service, CLEAN[:2])
    last = service.recover("--dry-run").json["error"]["last"]
    killed_recovery(service, step, "--accept-loss-after", last)

    rerun = service.recover("--accept-loss-after", last)
    require(rerun.ok, rerun)
    told = {"loss_accepted", "hand_out_certificate"}
    expect(loss_after(rerun) == last and told <= warnings(rerun), told, rerun.json)
    listed = (service.office / "operator.toml").read_text().partition("[[removed]]")[0]
    expect("replica2" not in listed, "the lost machines under [[removed]]", listed)
    require(within(LONG, lambda: all(map(service.is_current, seats(rerun)))), "not open")
    again = service.recover()
    expect(again.ok and not told & warnings(again), "each thing said once", again.json)


def test_plan_of_an_earlier_disaster_accepts_no_later_loss(site):
    service = site.service(operators=3)
    service.pay(100)
    settle(service)
    service.kill("replica2", "replica3")
    service.lose_keepers()
    add_clean_machines(service)
    _, plan = planned(service, "--accept-loss")
    first = service.recover("--approved", plan)
    require(first.ok, first)
    service.pay(100)
    lose_disks(service, *service.keepers)
    again = service.recover("--approved", plan)
    expect(code(again) == "not_approved", "not_approved", again)


def test_import_is_refused_on_replicas_with_ledgers_of_their_own(site):
    service = site.service()
    service.pay(100)
    settle(service)
    settings = service.office.with_suffix(".toml")
    done = service.recover("--import", settings, "--identity", service.identity)
    expect(not done.ok and "--from" in done.text, "a refusal", done)


def test_keeper_that_the_operators_file_lacks_is_asked(site):
    service = site.service()
    service.pay(100)
    settle(service)
    service.kill("replica3")
    service.pay(200)
    settle(service, "keeper1")
    service.kill("replica1", "replica2")
    service.lose_keepers(but=["keeper1"])
    service.start("replica3")
    add_clean_machines(service)
    settings = service.office / "operator.toml"
    tables = re.split(r"(?m)^(?=\[)", settings.read_text())
    settings.write_text("".join(it for it in tables if 'name = "keeper1"' not in it))
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == 300, "the keeper's payments", recovery)
