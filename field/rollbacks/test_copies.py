"""Images and older files come back beside the real ones."""

import shutil
from collections import Counter

from rigs.service import THREE, empty, expect, kedge, require, within


def references(service):
    """How many payments in the ledger carry each reference."""
    page = service.ask("/v1/transactions?limit=10000", caller="operator")[1]
    return Counter(each["reference"] for each in page["transactions"] if each["kind"] == "payment")


def test_cloned_replicas_on_the_same_archive(site):
    """Images of every node run for a test, cut off from production but not from its archive.

    Production is stopped meanwhile, which stands in for the separate network. Later it loses the
    keepers and two disks. The third still has every real payment.
    """
    archive = site.dir / "store"
    archive.mkdir()
    service = site.service(archive=archive)
    service.pay(1500)
    parting = service.seqno
    require(within(30, service.is_archived), "the archive did not fill")
    service.stop()
    copy = site.machines(site.dir / "copy", service.names)
    shutil.copytree(service.office, copy.office)
    copy.ports, copy.requests = service.ports, 1000
    for _ in range(3):
        copy.start()
        copy.opens()
        copy.stop()
    copy.start()
    copy.pay(3000, "test")
    within(20, copy.is_archived)
    copy.stop()

    service.start()
    service.pay(300, "real")
    if within(20, lambda: "another history" in str(service.alarms())):
        return
    service.stop()
    service.lose_keepers()
    for name in THREE[1:]:
        empty(service.data(name))
    service.start()
    recovery = service.recover_as_advised()
    if not recovery.ok:
        told = recovery.names(archive) or "archive" in recovery.text
        return expect(told, "a recovery, or a refusal that names the archive", recovery)
    found = references(service)
    usual = {"hand_out_certificate", "loss_accepted", "not_archived"}
    warnings = {warning["code"] for warning in recovery.json["warnings"]} - usual
    expect(
        (found["real"], found["test"]) == (300, 0) or warnings or recovery.names(parting),
        f"an alarm, the real history, or word that two histories part after seqno {parting}",
        f"{found['real']} of 300 real payments and {found['test']} from the test, "
        f"with a loss declared only after seqno {recovery.json['seqno']}",
    )


def test_deployment_puts_the_first_certificate_back(site):
    """An older `service.pem` is nobody's decision to accept a loss. The checkpoint must hold."""
    service, gateway = site.service(), site.dir / "gateway"
    gateway.mkdir()
    first = service.identity.read_text()
    (gateway / "service.pem").write_text(first)

    def pay(folder):
        urls = ",".join(f"https://127.0.0.1:{port}" for port in service.ports_of(*THREE))
        keys = service.office / "banks"
        return kedge(
            *("pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR"),
            *("--url", urls, "--identity", folder / "service.pem", "--timeout", 15),
            *("--cert", keys / "bank.pem", "--key", keys / "bank.key"),
        )

    require(service.recover().ok and pay(gateway).ok and service.opens(), "no recovery to follow")
    service.stop()
    shutil.copytree(service.office / "nodes", site.dir / "images")
    service.start()
    require(all(pay(gateway).ok for _ in range(3)), "a payment failed")
    service.stop()
    shutil.rmtree(service.office / "nodes")
    shutil.copytree(site.dir / "images", service.office / "nodes")
    service.start()
    require(service.opens() and service.balance() == 1, "the replicas were not rolled back")
    untouched = shutil.copytree(gateway, site.dir / "untouched")
    require(pay(untouched).names("history_diverged"), "an untouched client did not notice")

    (gateway / "service.pem").write_text(first)
    expect(
        not pay(gateway).ok and service.balance() == 1,
        "the client to stop, since 3 payments that it saw acknowledged are gone",
        "a new payment on the rolled-back ledger",
    )
