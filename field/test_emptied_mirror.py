"""A mirror that knows no keys cannot tell a recovery's call from a stranger's."""

from operators import APPROVALS, add_clean_machines, await_archive, planned
from outages import WATCH, lose_disks
from rig import THREE, expect, known_issue, require, within


@known_issue("an emptied mirror does not learn where a recovery has moved every replica")
def test_an_emptied_mirror_follows_a_recovery_onto_new_machines(site):
    service = site.service(names=[*THREE, "mirror1"], archive=site.dir / "archive", **APPROVALS)
    service.pay(10)
    await_archive(service)
    service.kill(*THREE)
    lose_disks(service, "mirror1")
    add_clean_machines(service)
    dry_run, plan = planned(service, "--accept-loss")
    require(dry_run.ok, dry_run)
    require((recovery := service.recover("--approved", plan)).ok, recovery)
    service.pay(1)
    follows = within(WATCH, lambda: service.is_current("mirror1"))
    expect(follows, "a current mirror", service.log("mirror1")[-300:])
