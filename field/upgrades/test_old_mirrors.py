"""The ledger of an earlier release's mirror stays, for a last resort and for `kedge lost`."""

import shutil

import pytest

from rigs.losses import give_the_certificate, lost
from rigs.mirrors import await_mirror, lose_replicas, mirrored
from rigs.operators import await_evidence
from rigs.service import LONG, THREE, empty, expect, release, require, within


def ledger_on(data):
    folders = "ledger", "snapshots", "set-aside"
    files = (path for folder in folders for path in (data / folder).rglob("*") if path.is_file())
    return {path: path.read_bytes() for path in files}


def has_alarm(service):
    return "earlier release" in str(service.status("mirror1").get("alarms"))


@pytest.mark.parametrize("version", ["0.4.0", "0.5.0"])
def test_an_old_mirrors_disk_alone_brings_back_all_that_it_held(site, version):
    with release(version):
        service = mirrored(site, **({"without_keepers": True} if version == "0.5.0" else {}))
        service.settings.pop("without_keepers", None)
        for _ in range(7):
            service.pay(500)
            await_mirror(service)
        await_evidence(service, *THREE)
        # The loss is dated before the last block, and no page may begin beyond it.
        service.pay(1)
        await_mirror(service)
    data = service.data("mirror1")
    service.stop("mirror1")
    lose_replicas(service)
    before = ledger_on(data)
    service.start("mirror1")
    expect(within(LONG, lambda: has_alarm(service)), "an alarm", service.status("mirror1"))
    service.stop("mirror1")

    shutil.copytree(data, service.data("replica1"), dirs_exist_ok=True)
    service.lose_keepers()
    service.start(*THREE)
    expect((recovery := service.recover_as_advised()).ok, "a recovery", recovery)
    kept = service.ask("/v1/accounts/B", seconds=LONG)[1].get("balance")
    expect(kept == service.paid, f"{service.paid} payments", kept)
    expect("history_incomplete" not in str(recovery.json), "no hole", recovery.json["warnings"])
    readable = service.payments_from(1, LONG)
    expect(readable == (service.paid, 200), "all of the history", readable)

    give_the_certificate(service, "mirror1")
    service.pay(1500)
    await_mirror(service)
    service.stop("mirror1")
    assert ledger_on(data) == before
    empty(data)
    service.start("mirror1")
    await_mirror(service)
    assert not has_alarm(service)


def test_an_upgraded_mirror_still_lists_what_a_recovery_lost(site):
    with release("0.4.0"):
        service = mirrored(site)
        data = service.data("mirror1")
        service.pay(100)
        backup = service.back_up(site.dir / "backup")
        service.pay(1500, "only-here")
        await_mirror(service)
        service.stop("mirror1")
        lose_replicas(service)
        shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
        service.start(*THREE)
        require((recovery := service.recover_as_advised()).ok, recovery)
        give_the_certificate(service, "mirror1")
        require(within(LONG, lambda: lost(data)[1] == 1500), "it set nothing aside")
    service.stop()
    with release("0.5.0"):
        service.start(*THREE)
    service.start("mirror1")
    service.paid = 100
    service.pay(3000)
    await_mirror(service)
    done, listed = lost(data)
    expect(listed == 1500, "the 1,500 payments", done)
    expect(not done.ok and done.names("--after"), "no claim that they are all", done)
