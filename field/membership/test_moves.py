"""Machines move, and are replaced one by one."""

import shutil

import pytest

from kedge import Client, Payment
from rigs.service import expect, free_port, kedge


@pytest.mark.parametrize("keepers", ["stay", "move"])
def test_every_address_changes(site, keepers):
    """All disks move. The operator corrects each node's own address and `operator.toml`."""
    service = site.service()
    service.pay(1500)
    service.stop()
    moving = service.names if keepers == "move" else service.replicas
    old = {name: service.ports[name] for name in moving}
    service.ports |= {name: free_port() for name in moving}
    for name, port in old.items():
        for file in (service.node(name) / "node.toml", service.office / "operator.toml"):
            file.write_text(file.read_text().replace(f':{port}"', f':{service.ports[name]}"'))
    service.start()
    recovery = service.recover()
    expect(
        service.balance() == service.paid and service.try_to_pay(seconds=5)
        if recovery.ok
        else recovery.names("[[peers]]") or any(recovery.names(f":{p}") for p in old.values()),
        "an open service, or a refusal that names an old address or the [[peers]] that hold it",
        recovery,
    )


def test_a_moved_replica_is_found_at_its_address_in_the_ledger(site):
    """The others' `[[peers]]` still hold the old one."""
    service = site.service()
    service.pay(500)
    service.stop("replica3")
    old, service.ports["replica3"] = service.ports["replica3"], free_port()
    for file in (service.node("replica3") / "node.toml", service.office / "operator.toml"):
        file.write_text(file.read_text().replace(f':{old}"', f':{service.ports["replica3"]}"'))
    service.start("replica3")
    service.operate("replica", "add", "replica3")
    service.pay(500, seconds=15)
    assert service.opens(30), service.status("replica3")


def test_a_mirror_outlives_all_the_replicas_in_its_configuration(site):
    service = site.service()
    service.prepare("mirror1")
    service.start("mirror1")
    service.operate("mirror", "admit", "--all")
    service.pay(1500)
    for old, new in [(f"replica{number}", f"replica{number + 3}") for number in (1, 2, 3)]:
        service.prepare(new)
        service.start(new)
        service.operate("replica", "replace", old, new)
        service.stop(old)
        service.names.remove(old)
    service.pay(10, seconds=15)
    assert service.opens(30)
    service.stop("mirror1")
    recovery = service.recover()
    assert recovery.ok, recovery
    shutil.copy(service.identity, service.node("mirror1") / "service.pem")
    service.start("mirror1")
    service.pay(10, seconds=15)
    assert service.opens(30), service.log("mirror1")[-600:]


def test_both_clients_pay_through_a_replica_that_joined_after_they_last_called(site):
    """They believe only a replica that a roster lists, and have pinned one without it."""
    service = site.service()
    held = [shutil.copy(service.identity, site.dir / name) for name in ("rust", "python")]
    certificate, key = (service.office / f"banks/bank.{end}" for end in ("pem", "key"))

    def pay_through(name):
        url = f"https://127.0.0.1:{service.ports[name]}"
        paid = kedge(
            *("pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR"),
            *("--url", url, "--identity", held[0], "--cert", certificate, "--key", key),
        )
        assert paid.ok, paid
        with Client([url], identity=held[1], certificate=certificate, key=key) as bank:
            bank.channel(name).pay([Payment("A", "B", 1, "EUR")])

    pay_through("replica1")
    service.prepare("replica4")
    service.start("replica4")
    service.operate("replica", "replace", "replica3", "replica4")
    pay_through("replica4")
    assert service.balance() == 4
