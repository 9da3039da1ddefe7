"""Known issues in which a bank is not told that a payment of its own is gone."""

import re
import shutil
from contextlib import contextmanager

import pytest

from rigs.bank_programs import (
    APPROVALS,
    PAY,
    Desk,
    go_back_to,
    image_of,
    pays,
    read_only,
    recover_approved,
    running,
)
from rigs.operators import printed
from rigs.service import LONG, expect, known_issue, require


@pytest.fixture
def service(site):
    return site.service(**APPROVALS)


@pytest.fixture
def desk(site, service):
    desk = Desk(service, site.dir / "desk")
    pay(desk)
    return desk


def pay(desk):
    done = desk.run(*PAY, obey_modes=True)
    require(done.ok, done)
    return done.json["results"][0]["seqno"]


@contextmanager
def rolled_back_afterwards(site, service):
    nodes = service.office / "nodes"
    service.stop()
    images = shutil.copytree(nodes, site.dir / "images")
    service.start()
    yield
    service.stop()
    shutil.rmtree(nodes)
    shutil.copytree(images, nodes)
    service.start()


def expect_a_halt_before(desk, lost):
    told = desk.run("balance", "B").text
    named = re.findall(r"after seqno (\d+)", told)
    require(named, told)
    expect(min(map(int, named)) < lost, f"a loss before seqno {lost}", told)


@known_issue("a halt at a loss cannot find a rollback that came before it")
def test_a_halt_dates_a_loss_from_an_earlier_rollback(site, service, desk):
    with rolled_back_afterwards(site, service):
        lost = pay(desk)
        service.pay(500)
        pay(desk)
    other = Desk(service, site.dir / "other")
    for _ in range(10):
        pay(other)
    go_back_to(service, image_of(service, site.dir / "backup"))
    expect_a_halt_before(desk, lost)


def test_the_recoveries_date_a_loss_from_where_a_superseded_identity_began(site, service, desk):
    shorter = image_of(service, site.dir / "shorter")
    service.pay(50)
    service.pay(1, "shows that those were committed")
    longer = image_of(service, site.dir / "longer")
    service.stop()
    machines = shutil.copytree(service.office, site.dir / "machines")
    go_back_to(service, shorter)
    desk.accept(service)
    lost, abandoned = pay(desk), service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    service.stop()
    shutil.rmtree(service.office)
    shutil.copytree(machines, service.office)
    service.restore(longer)
    recover_approved(service, "--accept-loss", "--supersede", abandoned)
    desk.accept(service)
    (listed,) = desk.run("recoveries").json["recoveries"]
    after = listed["completeness"]["loss_accepted"]["after"]
    last_kept = int(printed("recoveries", "--dir", service.office).splitlines()[1].split()[2])
    expect(last_kept == after < lost, f"a loss before seqno {lost}", (last_kept, listed))


@known_issue("a newer certificate that is copied into service.pem counts as an acceptance")
def test_a_deployed_certificate_accepts_no_loss(site, service, desk):
    other = Desk(service, site.dir / "other")
    backup = image_of(service, site.dir / "backup")
    pay(desk)
    go_back_to(service, backup)
    other.accept(service)
    shutil.copy(other.identity, desk.identity)
    said = desk.pay("command")
    expect(said == "loss_accepted", "loss_accepted", said)


@known_issue("a folder shows no rollback of the payments that it missed")
@pytest.mark.parametrize("mishap", ["restored", "read only"])
def test_a_rollback_is_noticed_by_a_folder_that_missed_the_payment(site, service, desk, mishap):
    with rolled_back_afterwards(site, service):
        if mishap == "restored":
            copy = shutil.copytree(desk.dir, site.dir / "copy")
            pay(desk)
            shutil.rmtree(desk.dir)
            copy.rename(desk.dir)
        else:
            with read_only(desk.dir):
                pay(desk)
    said = desk.pay("command")
    expect(said == "history_diverged", "history_diverged", said)


@known_issue("a halt at a second loss hides a first one that the folder's gateway followed")
def test_a_halt_names_the_earliest_loss_that_nobody_has_accepted(site, service, desk):
    gateway = running(site, desk)
    backup = image_of(service, site.dir / "first")
    with read_only(desk.dir):
        lost = pay(desk)
    go_back_to(service, backup)
    require(pays(gateway) == "settled", "the gateway did not follow")
    gateway.close()
    service.pay(100)
    go_back_to(service, image_of(service, site.dir / "second"))
    expect_a_halt_before(desk, lost)
