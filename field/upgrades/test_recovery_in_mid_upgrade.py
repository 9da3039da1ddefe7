"""Today's command recovers a service at any step of its upgrade."""

import pytest

from rigs.mirrors import await_mirror, await_saved, lose_replicas, mirrored
from rigs.operators import kept, killed_recovery
from rigs.service import LONG, THREE, expect, release, require, within


@pytest.mark.parametrize("upgraded", [0, 1, 2, 3])
@pytest.mark.parametrize("source", ["the disks", "the mirror"])
def test_a_service_is_recovered_with_some_of_its_nodes_upgraded(site, source, upgraded):
    new = ("mirror1", *THREE)[:upgraded]
    with release("0.4.0"):
        service = mirrored(site)
        service.pay(1500)
        await_mirror(service)
        await_saved(service, 0)
    for name in new:
        service.stop(name)
        service.start(name)
        require(service.opens(LONG), f"{name} stays closed")
    service.pay(2500)
    await_mirror(service)
    if source == "the mirror":
        lose_replicas(service)
        for name in THREE:
            if name in new:
                service.start(name)
            else:
                with release("0.4.0"):
                    service.start(name)
    recovery = service.recover_as_advised()
    if source == "the mirror" and not recovery.ok and recovery.names("runs 0.4.0"):
        service.stop(*THREE)
        service.start(*THREE)
        recovery = service.recover_as_advised()
    expect(recovery.ok, "a recovery", recovery.text)
    kept = service.ask("/v1/accounts/B", seconds=LONG)[1].get("balance")
    expect(kept == service.paid, f"{service.paid} payments", (kept, recovery.text))
    service.pay(1)


@pytest.mark.parametrize("step", ["fence", "publish"])
def test_a_recovery_that_died_under_0_1_0_reads_its_unmarked_archive(site, step):
    (archive := site.dir / "archive").mkdir()
    with release("0.1.0"):
        service = site.service(snapshot_every=200, archive=archive)
        service.pay(1000)
        require(within(LONG, lambda: any(archive.glob("ledger/*.segment"))), "no upload")
        killed_recovery(service, step)
        service.kill()
    away = (archive / "ledger").rename(site.dir / "away")
    service.start()
    unread = service.recover()
    expect(not unread.ok and unread.names("has no marker"), "an empty place to be refused", unread)
    away.rename(archive / "ledger")
    recovery = service.recover()
    expect(recovery.ok and "quorum" in recovery.json["completeness"], "no loss", recovery)
    assert kept(service) == service.paid
