"""The archive holds a clone's history beside the real one, which goes further."""

import shutil

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.mirrors import lose_replicas
from rigs.operators import kept, loss_after, settle
from rigs.service import LONG, empty, expect, known_issue, require, sealed_ends, within


@pytest.mark.parametrize("disks", ["are lost", "are left"])
def test_a_loss_begins_where_a_shorter_clone_parted_that_shared_the_archive(site, disks):
    """The clone has paid by the time it reads the archive, and notes the conflict."""
    service, archive = archived_service(site, snapshot_every=200)
    pay_into_archive(service, 10)
    service.kill()
    nodes, shared = service.office / "nodes", service.seqno
    images = shutil.copytree(nodes, site.dir / "images")
    service.start()
    pay_into_archive(service, 750)
    service.kill()
    real, away = nodes.rename(site.dir / "real"), archive.rename(site.dir / "away")
    images.rename(nodes)
    service.start()
    service.pay(5, "on the clone")
    settle(service)
    away.rename(archive)
    require(within(LONG, (archive / "kedge-archive-conflict").exists), "no note")
    service.kill()
    shutil.rmtree(nodes)
    real.rename(nodes)
    service.lose_keepers()
    for name in service.names * (disks == "are lost"):
        empty(service.data(name))
    service.start()
    recovery = service.recover_as_advised()
    require(recovery.ok and kept(service) == 760, recovery)
    expect(loss_after(recovery) <= shared, f"a loss after {shared}", loss_after(recovery))


@known_issue("a rival history that nobody has noted, beneath the newest runs, is not looked for")
def test_a_loss_begins_where_a_shorter_clone_parted(site):
    """Each side writes to its own copy of the archive, so no replica notes a conflict."""
    service, archive = archived_service(site, snapshot_every=200)
    pay_into_archive(service, 10)
    service.kill()
    nodes, shared = service.office / "nodes", service.seqno
    real = {it: shutil.copytree(it, site.dir / f"real-{it.name}") for it in (nodes, archive)}
    service.start()
    pay_into_archive(service, 5)
    service.kill()
    clones = archive.rename(site.dir / "clones")
    shutil.rmtree(nodes)
    for place, copy in real.items():
        copy.rename(place)

    service.paid, service.seqno = 10, shared
    service.start()
    service.pay(750)
    require(within(LONG, lambda: len(sealed_ends(archive)) > 1), "no segment is archived")
    pay_into_archive(service, 1)
    service.lose_keepers()
    lose_replicas(service)
    for run in runs(clones):
        shutil.copy(run, archive / "unsealed")
    service.start()
    recovery = service.recover_as_advised()
    require(recovery.ok and kept(service) == service.paid, recovery)
    expect(loss_after(recovery) <= shared, f"a loss after {shared}", loss_after(recovery))
