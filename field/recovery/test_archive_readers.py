"""A recovery does not depend on the machine that its dry run chose to read the archive."""

import shutil

from rigs.archives import archived_service
from rigs.disasters import destroy
from rigs.operators import CLEAN, await_archive, copy_live_archive, kept
from rigs.service import THREE, expect, require


def test_a_reader_that_refuses_the_fence_is_replaced(site):
    service, archive = archived_service(site, names=[*THREE, "spare1"], snapshot_every=250)
    service.pay(600)
    await_archive(service)
    copy_live_archive(archive, site.dir / "old")
    paid = service.paid
    require((first := service.recover()).ok, first)
    service.pay(10)
    require(service.opens(), "a node lags")
    service.kill()
    destroy(service, *THREE)
    service.lose_keepers()
    shutil.rmtree(archive)
    shutil.copytree(site.dir / "old", archive)
    (earlier,) = service.office.glob("service.before-*.pem")
    flags = ["--identity", earlier, "--supersede", first.json["fingerprint"]]

    # The spare has left that identity. Having read the archive once, it is always asked to.
    service.start()
    service.recover("--dry-run", *flags)
    require("searched for the ledger's end" in service.log("spare1"), "the spare has not searched")
    service.prepare(*CLEAN)
    service.start(*CLEAN)
    flags += ["--onto", *CLEAN]
    offer = service.recover("--dry-run", *flags)
    require("last" in offer.json["error"], offer)
    flags += ["--accept-loss-after", offer.json["error"]["last"]]
    require((dry_run := service.recover("--dry-run", *flags)).ok, dry_run)

    recovery = service.recover(*flags)
    expect(recovery.ok, "what the dry run said", recovery)
    service.names.remove("spare1")
    expect(kept(service) == paid, f"{paid} payments", kept(service))
