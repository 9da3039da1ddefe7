"""A recovery without keepers takes what is sound from one that cannot load its ledger."""

import shutil

import pytest

from rigs.disasters import destroy, kept_service, machine_images
from rigs.images import flip
from rigs.operators import CLEAN
from rigs.service import KEEPERS, LONG, THREE, expect, open_segment, require, sealed_ends, within


def await_sealing(service):
    has_sealed = within(LONG, lambda: max(sealed_ends(service.data("keeper1")), default=0) > 1000)
    require(has_sealed, "the keeper lags")


@pytest.mark.parametrize("fault", ["last_entry", "head", "lost"])
def test_a_damaged_open_segment_hides_no_sealed_one(site, fault):
    service = kept_service(site, snapshot_every=250)
    service.pay(300)
    backup = service.back_up(site.dir / "backup")
    service.pay(2000)
    service.pay(10)
    require(service.opens(), "a node lags")
    await_sealing(service)
    service.kill()
    destroy(service, *THREE, *KEEPERS[1:])
    sealed, log = max(sealed_ends(service.data("keeper1"))), open_segment(service.data("keeper1"))
    if fault == "lost":
        log.unlink()
    else:
        flip(log, 20 if fault == "head" else -14)
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data("spare7"), dirs_exist_ok=True)
    service.start()

    service.add_empty_keepers()
    recovery = service.recover_as_advised("--without-keepers")
    expect(recovery.ok and recovery.json["seqno"] >= sealed, f"seqno {sealed}", recovery)
    service.pay(1)


def test_old_images_of_every_replica_hide_no_sealed_segment_of_its(site):
    service = kept_service(site, snapshot_every=250)
    service.pay(300)
    require(service.opens(), "a node lags")
    put_back = machine_images(service, *THREE)
    require(service.opens(), "the service did not reopen")
    service.pay(2000)
    await_sealing(service)
    service.kill()
    put_back()
    destroy(service, *KEEPERS[1:])
    sealed = max(sealed_ends(service.data("keeper1")))
    for log in service.data("keeper1").glob("ledger/*-open-*"):
        flip(log, 20)
    service.start("keeper1")
    service.start(*THREE, flags=["--hold"])

    service.add_empty_keepers()
    recovery = service.recover_as_advised("--without-keepers")
    expect(recovery.ok and recovery.json["seqno"] >= sealed, f"seqno {sealed}", recovery)
    service.pay(1)
