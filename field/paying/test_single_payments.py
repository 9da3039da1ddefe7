"""One payment: its id pays once, and an equal payment with another id is another."""

import shutil
import subprocess
from pathlib import Path

import pytest

from rigs.bank_programs import go_back_to, image_of
from rigs.desk import (
    ONE,
    Desk,
    a_week_later,
    advice,
    code,
    expect_paid,
    ledger,
    statuses,
    use_up_channels,
)
from rigs.payment_files import have_rejected
from rigs.service import LONG, expect, program, require, within
from rigs.storm import Storm


def test_equal_payments_at_once_from_many_machines_use_no_channel(site, service):
    desks = [Desk(site, service, f"pod{each}") for each in range(4)] * 2
    for _ in range(5):
        runs = [each.start("pay", *ONE) for each in desks]
        require(all(run.outcome().ok for run in runs), "a payment failed")
    expect_paid(service, 40)
    assert service.ask("/v1/channels")[1]["channels"] == []
    assert len(ledger(service)) == 40


def test_a_rerun_after_an_equal_payment(service, desk):
    printed = desk.cut_short(*ONE, paid=1)
    require(desk.pay(*ONE).ok, "the next payment")
    (result,) = desk.pay(*ONE, *printed).json["results"]
    assert (result["seqno"], result["repeated"]) == (ledger(service)[0]["seqno"], True)

    printed = desk.cut_short(*ONE)
    require(desk.pay(*ONE).ok, "the next payment")
    assert desk.pay(*ONE, *printed).ok
    expect_paid(service, 4)


def test_a_listed_id_pays_nothing_a_week_later_from_any_desk(site, service, desk):
    require(desk.pay(*ONE).ok, "the payment")
    (listed,) = desk.start("transactions").outcome().json["transactions"]
    with a_week_later(service):
        before, other = service.balance(), Desk(site, service, "other")
        done = other.pay(*ONE, "--id", listed["id"].upper())
        assert done.ok and done.json["results"][0]["seqno"] == listed["seqno"]
        changed = other.pay(*ONE, "--id", listed["id"], "--reference", "another")
        assert not changed.ok and changed.names("id_conflict")
        assert other.start("payment", listed["id"]).outcome().json == listed
        expect_paid(service, before)


def test_a_chosen_id_is_not_taken_for_an_equal_payment_that_was_rejected(service, desk):
    have_rejected(service, desk, *ONE)
    assert desk.pay(*ONE, "--id", 1).ok
    expect_paid(service, 1)


def test_a_bank_with_all_its_channels_pays(service, desk, file):
    use_up_channels(service)
    for words in ONE, file("a"), (*file("a"), "--batch", "May"):
        expect((done := desk.pay(*words)).ok, "a payment", done)
    expect_paid(service, 3)


def test_a_lost_payment_is_not_taken_for_an_equal_later_one(site):
    service = site.service()
    backup = image_of(service, site.dir / "backup")
    lost = [advice(Desk(site, service, name).pay(*ONE).text) for name in "ab"]
    go_back_to(service, backup)
    desk = Desk(site, service, "new")
    require(desk.pay(*ONE).ok, "an equal one")
    assert all(desk.pay(*ONE, *printed).ok for printed in [*lost[::-1], *lost])
    expect_paid(service, 3)


@pytest.mark.parametrize("is_recovered", [False, True])
def test_a_lost_payments_id_after_every_disk_was_rolled_back(site, is_recovered):
    service = site.service()
    desk = Desk(site, service)
    require(desk.pay(*ONE).ok, "a first payment")
    service.stop()
    for name in service.names:
        shutil.copytree(service.node(name), site.dir / name)
    shutil.copytree(desk.dir, site.dir / "image")
    service.start()
    lost = advice(desk.pay(*ONE).text)
    service.stop()
    for name in service.names:
        shutil.rmtree(service.node(name))
        shutil.copytree(site.dir / name, service.node(name))
    shutil.copytree(site.dir / "image", desk.dir, dirs_exist_ok=True)
    service.start()
    require(service.opens(LONG), "the images do not open")
    require(not is_recovered or within(LONG, lambda: service.recover().ok), "no recovery")
    require((new := desk.pay(*ONE)).ok, new)
    expect((done := desk.pay(*ONE, *lost)).ok, "the lost one to be paid", done)
    expect_paid(service, 3)


def test_a_cancelled_payment_that_was_on_its_way_is_never_made(service, desk):
    trap = desk.trapped(*ONE, pauses=True)
    _, name = advice(trap.run.err.read_text())
    assert code(desk.start("payment", name).outcome()) == "not_found"
    cancelled = desk.start("payment", name, "--cancel").outcome()
    assert cancelled.ok and cancelled.json["status"] == "cancelled"
    trap.open()
    assert not (done := trap.run.outcome()).ok and statuses(done) == ["cancelled"]
    expect_paid(service, 0)


def test_a_settled_payment_cannot_be_cancelled_whatever_its_id(desk):
    for name in "..", "search", "lookup", "a/b ?é%2F":
        require(desk.pay(*ONE, "--id", name).ok, "the payment")
        done = desk.start("payment", name, "--cancel").outcome()
        assert (done.ok, done.json["status"], done.json["id"]) == (False, "settled", name)


def test_a_flag_that_is_gone_is_refused_with_what_replaces_it(service, desk, file):
    for *flag, instead in (
        ("--again", "--batch"),
        ("--channel", "a", "--id"),
        ("--sequence", 1, "--resume"),
    ):
        done = desk.pay(*file("a"), *flag)
        expect(code(done) == "usage" and done.names(instead), instead, done)
    expect_paid(service, 0)


def test_equal_payments_at_once_under_two_keys_of_one_bank(site, service, desk):
    service.operate("key", "add", "--bank", "bank", service.new_key("next"))
    other = Desk(site, service, "other")
    for ending in "pem", "key":
        shutil.copy(service.office / f"next.{ending}", other.dir / f"bank.{ending}")
    for _ in range(10):
        runs = [each.start("pay", *ONE) for each in (desk, other) * 2]
        require(all(run.outcome().ok for run in runs), "a payment failed")
    expect_paid(service, 40)


def test_an_equal_payment_while_the_key_file_is_replaced(service, desk):
    trap = desk.trapped(*ONE, pauses=True)
    shutil.copy(desk.dir / "bank.key", desk.dir / "new.key").rename(desk.dir / "bank.key")
    require(desk.pay(*ONE).ok, "the second payment")
    trap.open()
    expect((done := trap.run.outcome()).ok, "the first to settle", done)
    expect_paid(service, 2)


def test_a_halt_leaves_an_earlier_run_in_doubt(site):
    storm = Storm(site, 0)
    desk = storm.desks[0]
    printed = desk.cut_short(*ONE, paid=1)
    storm.service.restore(storm.service.back_up(site.dir / "backup"))
    require(storm.service.recover_as_advised().ok, "no recovery")
    done = desk.pay(*ONE, *printed)
    is_told = done.json["error"].get("in_doubt") and done.names(" ".join(printed))
    expect(code(done) == "loss_accepted" and is_told, "doubt, and the number to repeat", done)


def test_results_that_cannot_be_printed(service):
    with Path("/dev/full").open("w") as full:
        command = [program(), "pay", *map(str, ONE), "--dir", service.office, "--as", "bank"]
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
    expect("Money may have moved" in done.stderr, "a warning", done.stderr)
