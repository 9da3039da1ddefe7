"""A recovery without keepers takes what is sound from one that cannot load its ledger."""

import shutil

import pytest

from rigs.disasters import destroy, kept_service
from rigs.images import flip
from rigs.operators import CLEAN
from rigs.service import KEEPERS, THREE, expect, open_segment, require, sealed_ends


@pytest.mark.parametrize("fault", ["last_entry", "head", "lost"])
def test_a_damaged_open_segment_hides_no_sealed_one(site, fault):
    service = kept_service(site, snapshot_every=250)
    service.pay(300)
    backup = service.back_up(site.dir / "backup")
    service.pay(2000)
    service.pay(10)
    require(service.opens(), "a node lags")
    service.kill()
    destroy(service, *THREE, *KEEPERS[1:])
    sealed, log = max(sealed_ends(service.data("keeper1"))), open_segment(service.data("keeper1"))
    require(sealed > 1000, "the keeper lags")
    if fault == "lost":
        log.unlink()
    else:
        flip(log, 20 if fault == "head" else -14)
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data("spare7"), dirs_exist_ok=True)
    service.start()

    recovery = service.recover_as_advised("--without-keepers")
    expect(recovery.ok and recovery.json["seqno"] >= sealed, f"seqno {sealed}", recovery)
    service.pay(1)
