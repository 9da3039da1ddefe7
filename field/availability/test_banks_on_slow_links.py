"""A bank on a slow link gets the same answer, later. A client gives up on silence alone."""

from contextlib import closing
from unittest.mock import patch

import pytest

from kedge import Payment
from kedge.route import Route
from rigs.bank_programs import Desk
from rigs.desk import payment_file
from rigs.link import open_link
from rigs.service import free_port

MEGABIT, REFERENCE = 125_000, "x" * 1000
# They take about 35 s to cross, which is more than a client's patience here, or a node's.
ROWS, PATIENCE = 4000, 20


@pytest.fixture
def service(site):
    return site.service(names=["replica1"], proxied=True, snapshot_every=200_000)


@pytest.fixture
def desk(site, service):
    return Desk(service, site.dir / "desk")


def test_a_large_request_is_paid(service, desk):
    service.slow_down(rate=MEGABIT)
    with desk.client(patience=PATIENCE) as bank:
        bank.pay([Payment("A", "B", 1, "EUR", REFERENCE)] * ROWS)
    assert service.balance() == ROWS


def test_a_long_file_is_paid(site, service, desk):
    service.slow_down(rate=MEGABIT)
    file = payment_file(site.dir / "rows.csv", [REFERENCE] * ROWS)
    done = desk.run("pay", "--file", file, timeout=PATIENCE)
    assert done.ok and service.balance() == ROWS, str(done)


def test_a_long_statement_arrives(site, service, desk):
    service.pay(ROWS, REFERENCE)
    service.slow_down(rate=MEGABIT)
    done = desk.run("statement", "B", "--csv", site.dir / "B.csv", timeout=PATIENCE)
    assert done.json.get("count") == ROWS, str(done)


def test_a_distant_bank_gets_a_read_that_takes_seconds(site):
    service = site.service()
    desk, ports = (
        Desk(service, site.dir / "desk"),
        {free_port(): it for it in service.ports.values()},
    )
    for ends in ports.items():
        site.enter_context(closing(open_link(*ends))).delay = 0.2
    with desk.client(urls=[f"https://127.0.0.1:{port}" for port in ports]) as bank:
        bank.account("B")
        # The replicas' own URLs would take it round the long links.
        with patch.object(Route, "_known", lambda it: [it._nodes[url] for url in it._given]):
            assert bank.call("/v1/transactions?kinds=payments&wait=4").json()["transactions"] == []
