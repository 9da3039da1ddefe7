"""Only a recovery's call tells a mirror of new machines. One that is emptied or down misses it."""

from operators import APPROVALS, add_clean_machines, await_archive, planned
from outages import WATCH, lose_disks
from rig import THREE, expect, known_issue, require, within
from test_lost_uncompared import give_the_certificate


def with_every_replica_lost(site):
    service = site.service(names=[*THREE, "mirror1"], archive=site.dir / "archive", **APPROVALS)
    service.pay(10)
    await_archive(service)
    service.kill(*THREE)
    return service


def recover_onto_new_machines(service):
    add_clean_machines(service)
    dry_run, plan = planned(service, "--accept-loss")
    require(dry_run.ok, dry_run)
    require((recovery := service.recover("--approved", plan)).ok, recovery)
    service.pay(1)


def expect_it_to_follow(service):
    follows = within(WATCH, lambda: service.is_current("mirror1"))
    expect(follows, "a current mirror", service.log("mirror1")[-300:])


@known_issue("an emptied mirror does not learn where a recovery has moved every replica")
def test_an_emptied_mirror_follows_a_recovery_onto_new_machines(site):
    service = with_every_replica_lost(site)
    lose_disks(service, "mirror1")
    recover_onto_new_machines(service)
    expect_it_to_follow(service)


@known_issue("a mirror that was down does not learn where a recovery has moved every replica")
def test_a_mirror_that_was_down_finds_the_new_machines_by_the_certificate(site):
    service = with_every_replica_lost(site)
    service.stop("mirror1")
    recover_onto_new_machines(service)
    give_the_certificate(service, "mirror1")
    expect_it_to_follow(service)
