"""A bank whose last payment lies in a hole of history halts, and pays once a person accepts."""

from collections import defaultdict

import pytest

from kedge import Client, Halted, OutcomeUnknown, Payment, new_id
from rigs.bank_programs import image_of
from rigs.gaps import make_hole
from rigs.operators import APPROVALS, await_evidence, copy_office, planned
from rigs.service import LONG, THREE, kedge, require, within


@pytest.mark.parametrize("client", ["command", "python"])
@pytest.mark.parametrize("last_paid", ["after", "in"])
def test_a_bank_pays_after_an_approved_recovery_from_a_disk_with_a_hole(site, client, last_paid):
    service = site.service(**APPROVALS)
    desk = copy_office(service, "desk")
    ids = defaultdict(new_id)
    urls = [f"https://127.0.0.1:{port}" for port in service.ports_of(*THREE)]
    keys = {"certificate": desk / "banks/bank.pem", "key": desk / "banks/bank.key"}
    gateway = site.enter_context(Client(urls, identity=desk / "service.pem", patience=3, **keys))

    def pay(patience=LONG):
        """Gives the refusal's code, if there is one."""
        if client == "command":
            words = ("pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR")
            done = kedge(*words, "--dir", desk, "--as", "bank", "--timeout", patience)
            service.paid += done.ok
            return done.json.get("error", {}).get("code")
        try:
            gateway.pay([Payment("A", "B", 1, "EUR", id=ids[service.paid])])
        except Halted as halted:
            return halted.code
        except OutcomeUnknown:
            return "outcome_unknown"
        service.paid += 1
        return False

    def pays():
        return not pay() if client == "command" else within(LONG, lambda: not pay())

    service.pay(2100)
    require(pays(), "the bank cannot pay")
    service.pay(4200)
    await_evidence(service, *THREE)
    require(last_paid == "in" or pays(), "the bank cannot pay")
    backup = image_of(service, site.dir / "backup")
    make_hole(backup, range(2000, 5500))
    service.restore(backup)
    last = service.recover("--dry-run").json["error"]["last"]
    dry_run, plan = planned(service, "--accept-loss-after", last)
    require(dry_run.ok and service.recover("--approved", plan).ok, "no recovery")
    require(service.balance() == service.paid, "payments are lost")
    service.pay(1)

    # A command has no memory, so it stops at any possible loss.
    if last_paid == "in" or client == "command":
        due = "loss_accepted" if client == "command" else "history_unread"
        assert within(LONG, lambda: pay(patience=3) == due)
        identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
        assert kedge("follow", "--once", "--accept", identity, "--dir", desk, "--as", "bank").ok
    assert pays()
    assert service.balance() == service.paid
