"""The last release's service is upgraded one node at a time, keepers last, while its banks pay."""

import os
import shutil
from contextlib import nullcontext
from itertools import pairwise

from rigs.releases import ReleasedBank, state
from rigs.service import KEEPERS, kedge, release, require, within

REPLICAS = [f"replica{number}" for number in range(1, 6)]
MIRRORS = ["mirror1", "mirror2"]


def change_limit_through_each_replica(service, version):
    """Either release's command, at a node of either release, under a leader of either."""
    for number, name in enumerate(REPLICAS):
        url = f"https://127.0.0.1:{service.ports[name]}"
        with release(version) if number % 2 else nullcontext():
            service.operate("change-accounts", "B", "--credit-limit", number, "--url", url)
        assert service.ask("/v1/accounts/B")[1]["credit_limit"] == number


def pay_signed(service):
    """Gives the transaction of a payment by this release's command."""
    paid = service.as_bank("pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR")
    assert paid.ok, paid
    service.paid += 1
    return service.ask(f"/v1/transactions/{paid.json['results'][0]['seqno']}")[1]


def test_a_released_service_is_upgraded_one_node_at_a_time_under_load(site):
    version, nodes = "0.6.0", [*MIRRORS, "spare1", *REPLICAS, *KEEPERS]
    archive = site.dir / "store"
    archive.mkdir()
    with release(version):
        service = site.service(names=[*REPLICAS, *KEEPERS, "spare1", *MIRRORS], archive=archive)
        service.pay(1500)
        require(service.recover().json.get("followed") and service.opens(), "no recovery")
        bank = ReleasedBank(site, service, version)
        bank.pays_on()

    for name in nodes:
        assert "signed_by" in pay_signed(service)
        service.stop(name)
        service.start(name)
        assert within(60, lambda name=name: service.is_current(name)), service.status(name)
        bank.pays_on()
        change_limit_through_each_replica(service, version)
    assert "signed_by" in pay_signed(service)
    longest_gap = max(later - earlier for earlier, later in pairwise(bank.times()))
    print(f"the longest gap between acknowledgements was {longest_gap:.2f} s")
    # Only a quiet machine can judge a time, so `.ci/run` runs this test alone and sets the limit.
    assert longest_gap <= float(os.environ.get("KEDGE_LONGEST_GAP", "inf"))

    recovery = service.recover()
    assert recovery.json.get("followed") and recovery.json["completeness"] == "keepers", recovery
    with release(version):
        # The bank is running, so its drafts come and go. Its own files are replaced whole.
        drafts = shutil.ignore_patterns("*.new")
        commands = shutil.copytree(bank.home, site.dir / "commands", ignore=drafts)
        paid = kedge(
            *("pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR"),
            *("--url", ",".join(bank.urls), "--identity", commands / "service.pem"),
            *("--cert", commands / "bank.pem", "--key", commands / "bank.key"),
        )
        assert paid.ok, paid
    bank.pays_on()
    total = service.paid + bank.stop() + 1
    assert service.balance() == total
    assert service.payments_from(1, seconds=5) == (total, 200)
    for mirror in MIRRORS:
        # Its first answer must be right. A second call could get a 503 from a busy machine.
        first = within(60, lambda m=mirror: service.call(m, "/v1/accounts/B")[1].get("balance"))
        assert first == total

    service.stop()
    disk = service.data("replica1"), service.identity, "--archive", archive
    state("audit", *disk)
    assert state("rehearse", *disk) == state("rehearse --full-replay", *disk)
