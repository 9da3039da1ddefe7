"""A mirror that is emptied or down during a recovery finds machines that it never heard of."""

from rigs.losses import give_the_certificate
from rigs.operators import APPROVALS, add_clean_machines, await_archive, planned
from rigs.outages import lose_disks
from rigs.service import KEEPERS, LONG, THREE, empty, expect, release, require, within
from rigs.unattended import SPARES, pay_as_bank, standing_by


def with_every_replica_lost(site):
    """The keepers are lost too, or they would show the mirror the way."""
    service = site.service(names=[*THREE, "mirror1"], archive=site.dir / "archive", **APPROVALS)
    service.pay(10)
    await_archive(service)
    service.kill(*THREE)
    service.lose_keepers()
    return service


def recover_onto_new_machines(service):
    add_clean_machines(service)
    dry_run, plan = planned(service, "--accept-loss")
    require(dry_run.ok, dry_run)
    require((recovery := service.recover("--approved", plan)).ok, recovery)
    service.pay(1)


def expect_it_to_follow(service):
    follows = within(LONG, lambda: service.is_current("mirror1"))
    expect(follows, "a current mirror", service.log("mirror1")[-300:])


def test_an_emptied_mirror_follows_a_recovery_onto_new_machines(site):
    service = with_every_replica_lost(site)
    lose_disks(service, "mirror1")
    recover_onto_new_machines(service)
    expect_it_to_follow(service)


def test_a_mirror_that_was_down_finds_the_new_machines_by_the_certificate(site):
    service = with_every_replica_lost(site)
    service.stop("mirror1")
    recover_onto_new_machines(service)
    give_the_certificate(service, "mirror1")
    expect_it_to_follow(service)


def test_an_emptied_mirror_follows_keepers_that_its_certificate_does_not_name(site):
    with release("0.5.0"):
        service = site.service(names=[*THREE, "mirror1"], without_keepers=True)
        service.settings.pop("without_keepers")
        service.prepare(*KEEPERS[:3])
        service.start(*KEEPERS[:3])
        service.operate("keeper", "add", *KEEPERS[:3], "--timeout", LONG)
    service.pay(10)
    require(service.opens(LONG), "a node lags")
    service.kill()
    empty(service.data("mirror1"))
    service.start("mirror1", *service.keepers)
    new = ("spare1", "spare2", "spare3")
    service.prepare(*new)
    service.start(*new)
    require((recovery := service.recover("--onto", ",".join(new))).ok, recovery)
    service.pay(1)
    expect_it_to_follow(service)


def test_mirrors_follow_a_recovery_that_starts_by_itself(site):
    _, down, emptied = mirrors = ("mirror1", "mirror2", "mirror3")
    service = standing_by(site, names=(*THREE, *SPARES, *mirrors))
    service.kill(*THREE, down, emptied)
    pay_as_bank(service)
    empty(service.data(emptied))
    service.start(down, emptied)
    for name in mirrors:

        def serves(name=name):
            return service.call(name, "/v1/accounts/B")[1].get("balance") == service.paid

        expect(within(LONG, serves), f"{name} to follow", service.log(name)[-300:])
        assert not any(service.data(name).glob("ledger/*"))
