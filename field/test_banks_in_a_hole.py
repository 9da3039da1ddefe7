"""A bank that was last told of a payment in a hole of history goes on paying."""

import shutil

import pytest
from operators import APPROVALS, copy_office, planned
from rig import THREE, expect, kedge, known_issue, require
from test_mirror_disasters import await_mirror, lose_replicas, mirrored, without_the_mirror

from kedge import Client, Payment, Unavailable

ISSUE = known_issue("it waits for ever for a proof that no node can give")


@pytest.mark.parametrize("client", ["command", "python"])
@pytest.mark.parametrize("last_paid", ["after", pytest.param("in", marks=ISSUE)])
def test_a_bank_pays_after_an_approved_recovery_from_a_mirrors_snapshot(site, client, last_paid):
    service = mirrored(site, **APPROVALS)
    desk = copy_office(service, "desk")

    def pay():
        """Gives the refusal, if there is one. A bank that halts for a person would do, too."""
        if client == "command":
            words = ("pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR")
            done = kedge(*words, "--dir", desk, "--as", "bank")
            service.paid += done.ok
            return done.json.get("error", {}).get("code") == "unavailable" and str(done)
        urls = [f"https://127.0.0.1:{port}" for port in service.ports_of(*THREE)]
        keys = {"certificate": desk / "banks/bank.pem", "key": desk / "banks/bank.key"}
        with Client(urls, identity=desk / "service.pem", patience=15, **keys) as bank:
            try:
                bank.channel("desk").pay([Payment("A", "B", 1, "EUR")])
            except Unavailable as error:
                return str(error)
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

    refusal = pay() and pay()
    expect(not refusal, "a payment, since nothing is lost", refusal)
