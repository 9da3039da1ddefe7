"""A bank whose last payment lies in a hole of history halts, and pays once a person accepts."""

import shutil
from contextlib import suppress

import pytest

from kedge import Client, Halted, Payment, Unavailable
from rigs.mirrors import await_mirror, lose_replicas, mirrored, without_the_mirror
from rigs.operators import APPROVALS, copy_office, planned
from rigs.service import LONG, THREE, kedge, require, within


@pytest.mark.parametrize("client", ["command", "python"])
@pytest.mark.parametrize("last_paid", ["after", "in"])
def test_a_bank_pays_after_an_approved_recovery_from_a_mirrors_snapshot(site, client, last_paid):
    service = mirrored(site, **APPROVALS)
    desk = copy_office(service, "desk")

    def pay(patience=LONG):
        """Gives the refusal's code, if there is one."""
        if client == "command":
            words = ("pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR")
            done = kedge(*words, "--dir", desk, "--as", "bank", "--timeout", patience)
            service.paid += done.ok
            return done.json.get("error", {}).get("code")
        urls = [f"https://127.0.0.1:{port}" for port in service.ports_of(*THREE)]
        keys = {"certificate": desk / "banks/bank.pem", "key": desk / "banks/bank.key"}
        with Client(urls, identity=desk / "service.pem", patience=patience, **keys) as bank:
            try:
                bank.channel("desk").pay([Payment("A", "B", 1, "EUR")])
            except Halted as halted:
                return halted.code
        service.paid += 1
        return False

    service.pay(1500)
    backup = service.back_up(site.dir / "backup")
    service.pay(600)
    require(not pay(), "the bank cannot pay")
    without_the_mirror(service, 3000)
    service.pay(1200)
    require(last_paid == "in" or not pay(), "the bank cannot pay")
    await_mirror(service)
    lose_replicas(service)
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*THREE)
    last = service.recover("--dry-run").json["error"]["last"]
    dry_run, plan = planned(service, "--accept-loss-after", last)
    require(dry_run.ok and service.recover("--approved", plan).ok, "no recovery")
    require(service.balance() == service.paid, "payments are lost")
    service.pay(1)

    if last_paid == "in":
        assert within(LONG, lambda: halts(pay))
        identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
        assert kedge("follow", "--once", "--accept", identity, "--dir", desk, "--as", "bank").ok
    assert not pay()
    assert service.balance() == service.paid


def halts(pay):
    """A call that runs out of patience on a busy machine may have heard from no node."""
    with suppress(Unavailable):
        return pay(patience=3) == "history_unread"
    return False
