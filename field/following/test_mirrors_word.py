"""A client takes nothing on a mirror's word, unless it is told to."""

import pytest

from kedge import Payment, Unavailable
from rigs.bank_programs import Desk
from rigs.liars import lying, stolen
from rigs.service import LONG, require, within


def test_a_mirror_that_has_been_taken_over_misleads_no_reader(site):
    def forge(reply):
        if isinstance(reply, list):
            return list(map(forge, reply))
        if isinstance(reply, dict):
            return {k: 777 if k in ("balance", "amount") else forge(v) for k, v in reply.items()}
        return reply

    def answer(_, path):
        status, reply = service.call("mirror1", path)
        return status, forge(reply) | ({"role": "leader"} if path == "/v1/status" else {})

    def read(**more):
        with desk.client(**more) as bank:
            return bank.account("B").balance, bank.transaction(paid.seqno)["amount"]

    service = site.service(names=("replica1", "mirror1"))
    with Desk(service, site.dir / "payer", ["replica1"]).client() as bank:
        (paid,) = bank.pay([Payment("A", "B", 1, "EUR")])
    require(within(LONG, lambda: service.is_current("mirror1")), "the mirror does not follow")
    desk = Desk(service, site.dir / "desk", ["replica1"])
    with lying(*stolen(service, "mirror1", site.dir), answer) as url:
        for urls in [url, *desk.urls], [url]:
            desk.urls = urls
            assert read() == (1, 1)
        # A client that finds the liar slow moves on, so this may take several.
        assert within(LONG, lambda: read(trust_mirrors=True) == (777, 777))


def test_a_reader_that_reaches_only_a_mirror_reads_nothing_until_it_trusts_it(isolated_site):
    service = isolated_site.service(names=("replica1", "mirror1"))
    desk = Desk(service, isolated_site.dir / "desk", ["mirror1"])
    require(within(LONG, lambda: service.is_current("mirror1")), "the mirror does not follow")
    require(desk.run("balance", "B").ok, "it did not go on to the replica")
    isolated_site.network.block(service.ports_of("replica1"), callers=[0])
    require(desk.run("balance", "B", "--trust-mirrors").ok, "the mirror does not answer")

    def is_told_by_python():
        with desk.client(patience=1) as bank, pytest.raises(Unavailable) as raised:
            bank.account("B")
        return "trust_mirrors" in str(raised.value)

    def is_told_by_the_command():
        done = desk.run("balance", "B", timeout=1)
        assert not done.ok
        return done.names("--trust-mirrors")

    assert within(LONG, is_told_by_python) and within(LONG, is_told_by_the_command)
