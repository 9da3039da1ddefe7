"""Replicas that were revived, cut off, rolled back or cloned say nothing false.

One recovery brings back all that they lack.
"""

import shutil
import time

from rigs.clocks import balance_at, clocks_off_by, stamp
from rigs.disasters import (
    destroy,
    expect_nothing_lost,
    kept_service,
    lose_everything,
    machine_images,
)
from rigs.keys import operators, use_key
from rigs.network import private_network
from rigs.operators import CLEAN, FIVE, add_clean_machines, code, copy_office, settle
from rigs.outages import replicas, takes_payments
from rigs.service import LONG, THREE, expect, kedge, require, within

ONTO = "--onto", ",".join(CLEAN)


def expect_silence(service, *names):
    """These nodes take no payment and give no balance, even once they have settled on a leader."""
    within(3, lambda: any(service.status(name).get("role") == "leader" for name in names))
    expect(not takes_payments(service, names[0], timeout=2), "no payment", "one")
    status, account = service.call(names[-1], "/v1/accounts/B")
    expect(status != 200, "no balance", account)


def test_lost_replicas_that_start_again_do_not_reopen(site):
    service = kept_service(site)
    service.pay(10)
    service.kill(*THREE)
    add_clean_machines(service)
    old = shutil.copy(service.identity, site.dir / "old.pem")
    expect_nothing_lost(service, service.recover())
    service.kill(*CLEAN)
    service.identity = old
    service.start(*THREE)
    expect_silence(service, *THREE)


def test_replicas_that_a_recovery_cannot_reach_stop_paying(isolated_site):
    service = kept_service(isolated_site)
    service.pay(10)
    add_clean_machines(service)
    old = shutil.copy(service.identity, isolated_site.dir / "old.pem")
    isolated_site.network.cut(service.ports_of(*THREE), service.ports_of(*CLEAN))
    settings = service.office / "operator.toml"
    for port in service.ports_of(*THREE):
        settings.write_text(settings.read_text().replace(f"127.0.0.1:{port}", f"127.0.0.2:{port}"))
    expect_nothing_lost(service, recovery := service.recover(*ONTO))
    assert set(recovery.json["stopped"]) == set(CLEAN)
    service.identity = old
    expect_silence(service, *THREE)


def test_two_images_that_meet_in_a_restart_hide_no_payment(site):
    service = kept_service(site, FIVE)
    put_back = machine_images(service, *FIVE[:2])
    service.pay(1)
    settle(service)
    service.kill(*FIVE[3:])
    service.pay(10)
    service.kill(*FIVE)
    put_back()
    service.start(*FIVE[:2], *FIVE[3:])
    expect_silence(service, *FIVE[:2], *FIVE[3:])
    expect_nothing_lost(service, service.recover())


def test_images_from_before_a_change_of_the_voters_do_not_reopen(site):
    service = kept_service(site, (*THREE, "spare1"))
    put_back = machine_images(service, *THREE)
    service.pay(1)
    settle(service)
    service.operate("replica", "replace", "replica3", "spare1")
    service.pay(10)
    service.kill("spare1")
    put_back()
    service.start(*THREE)
    expect_silence(service, *THREE)
    service.kill("replica3")
    service.start("spare1")
    expect_nothing_lost(service, service.recover())


def test_images_of_all_seven_bring_back_no_key_no_time_and_no_seqno(site):
    seven = replicas(7)
    service = kept_service(site, seven)
    keys = {name: service.new_key(name) for name in ("second", "stolen")}
    service.operate("key", "add", "--operator", service.office / "second.pem")
    service.operate("bank", "add", "thief", service.office / "stolen.pem")
    put_back = machine_images(service, *seven)
    service.pay(10)
    for name in keys:
        service.operate("key", "revoke", service.office / f"{name}.pem")
    cursor = service.ask("/v1/transactions", seconds=LONG)[1]["cursor"]
    time.sleep(0.01)
    require(balance_at(service, seven[0], closed := stamp()) == 10, "the balance is wrong")

    put_back()
    with clocks_off_by("-10m"):
        service.start(*seven)
    expect_silence(service, *seven)
    expect_nothing_lost(service, service.recover())
    assert keys["second"] not in operators(service)
    assert service.ask("/v1/transactions", caller="stolen")[0] in (401, 403)
    assert balance_at(service, seven[0], closed) == 10
    assert len(service.ask(f"/v1/transactions?cursor={cursor}")[1]["transactions"]) == 1


def test_empty_machines_whose_clocks_are_behind_date_no_payment_before_a_statement(site):
    service = kept_service(site)
    service.pay(10)
    time.sleep(0.01)
    require(balance_at(service, THREE[0], closed := stamp()) == 10, "the balance is wrong")
    with clocks_off_by("-10m"):
        lose_everything(service)
    expect_nothing_lost(service, service.recover())
    assert balance_at(service, CLEAN[0], closed) == 10


def test_rolled_back_replicas_do_nothing_for_an_operator_whose_revocation_they_forgot(site):
    service = kept_service(site)
    stolen, thief = service.new_key("stolen"), service.new_key("thief")
    service.operate("key", "add", "--operator", service.office / "stolen.pem")
    put_back = machine_images(service, *THREE)
    service.pay(1)
    service.operate("key", "revoke", service.office / "stolen.pem")
    put_back()
    service.start(*THREE)
    expect_silence(service, *THREE)
    his = site.machines(copy_office(service, "his"), ())
    use_key(his, his.office / "stolen")
    words = "key", "add", "--operator", his.office / "thief.pem"
    assert not kedge(*words, "--dir", his.office, "--timeout", 2).ok
    assert code(his.recover()) == "not_admitted"
    expect_nothing_lost(service, service.recover())
    assert not {stolen, thief} & operators(service)


def test_a_revocation_in_the_last_block_holds(site):
    service = kept_service(site)
    before = operators(service)
    # These obey the operator's key of today.
    service.prepare(*(early := ("spare4", "spare5", "spare6")))
    service.new_key("next")
    service.operate("key", "rotate", service.office / "operator.pem", service.office / "next.pem")
    destroy(service, *THREE)
    service.start(*early)
    assert service.recover().json["error"]["code"] == "not_admitted"
    for kind in ("pem", "key"):
        shutil.copy(service.office / f"next.{kind}", service.office / f"operator.{kind}")
    lose_everything(service)
    expect_nothing_lost(service, service.recover())
    assert not operators(service) & before


def test_a_clone_of_all_replicas_leaves_no_trace(isolated_site):
    site = isolated_site
    (archive := site.dir / "store").mkdir()
    service = kept_service(site, archive=archive)
    service.pay(10)
    service.kill(*THREE)
    copy = shutil.copytree(
        service.office, site.dir / "clone", ignore=shutil.ignore_patterns("keeper?")
    )
    service.start(*THREE)
    service.pay(10)
    clone = site.machines(copy, THREE)
    clone.ports, clone.requests = service.ports, 100
    with private_network():
        clone.start()
        expect_silence(clone, *THREE)
        clone.kill()
    service.kill(*THREE)
    clone.start()
    expect_silence(clone, *THREE)
    clone.kill()
    lose_everything(service)
    expect_nothing_lost(service, service.recover())
    assert not (archive / "kedge-archive-conflict").exists()
