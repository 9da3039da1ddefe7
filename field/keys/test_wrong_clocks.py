"""Wrong clocks stop no signed payment, and the status tells the truth about those that they do."""

import json

import pytest

from kedge import Payment, Refused
from rigs.bank_programs import PAY, Desk
from rigs.clocks import at_noon, clocks_off_by
from rigs.iso20022 import Gateway
from rigs.service import LONG, expect, kedge, known_issue, within

ROW = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}


def set_right(service, names):
    service.stop(*names)
    service.start(*names)
    service.await_keepers()


def behind(site, right):
    """A service whose clocks were an hour slow, and of which the `right` nodes have been set."""
    with clocks_off_by("-1h"):
        service = site.service(names=("replica1",), **at_noon())
    set_right(service, getattr(service, right))
    return service


def ahead(site):
    with clocks_off_by("+2h"):
        return site.service(names=("replica1",), **at_noon())


def status(service):
    return kedge("status", "--dir", service.office)


def expect_payments(site, service, name):
    """By each kind of program, under an id that is no UUIDv7, and with no flag."""
    desk = Desk(service, site.dir / name, service.replicas)
    assert (paid := desk.run(*PAY, "--id", f"command {name}")).ok, paid
    with desk.client() as bank:
        assert bank.pay([Payment("A", "B", 1, "EUR", id=f"python {name}")])[0].settled
    gateway = Gateway(site, service, "bank", agents=None)
    request = json.dumps({"payments": [ROW | {"id": f"gateway {name}"}]})
    assert gateway.fetch("/v1/payments", request)[0] == 200
    gateway.kill()
    service.operate("open-accounts", "--bank=bank", "--currency=EUR", name)
    assert status(service).ok


@pytest.mark.parametrize("right", ["keepers", "replicas"])
def test_payments_go_on_under_slow_clocks_with_an_alarm_and_once_those_are_set(site, right):
    service = behind(site, right)
    expect_payments(site, service, "slow")
    assert "far from this machine's clock" in status(service).json["verdict"]
    assert within(LONG, lambda: any("Set the clocks" in it for it in service.alarms()))
    set_right(service, service.names)
    expect_payments(site, service, "right")


def test_payments_go_on_under_fast_clocks_and_once_those_are_set(site):
    service = ahead(site)
    expect_payments(site, service, "fast")
    set_right(service, service.names)
    service.kill(service.keepers[0])
    expect_payments(site, service, "right")


def forgetful(site):
    service = behind(site, "keepers")
    service.operate("policy", "--forget-ids-after", 1)
    return service, Desk(service, site.dir / "desk", service.replicas)


def test_no_id_that_could_pay_twice_is_signed_by_a_wrong_time_and_the_status_says_so(site):
    service, desk = forgetful(site)
    assert desk.run(*PAY, "--id", "command").json["error"]["code"] == "order_untimely"
    with desk.client() as bank:
        assert bank.channel("gateway").pay([Payment("A", "B", 1, "EUR")])[0].settled
        with pytest.raises(Refused) as refusal:
            bank.pay([Payment("A", "B", 1, "EUR", id="python")])
    assert refusal.value.code == "order_untimely"
    said = status(service)
    assert not said.ok and said.json["verdict"].startswith("The service refuses signed"), said
    assert desk.run(*PAY, "--id", "command", "--sign-ahead=-7200").ok


@known_issue("where ids are forgotten, one that is no UUIDv7 needs the ledger's time about right")
def test_a_service_that_forgets_ids_takes_any_id_under_slow_clocks(site):
    _, desk = forgetful(site)
    expect((paid := desk.run(*PAY, "--id", "text")).ok, "a payment", paid)
