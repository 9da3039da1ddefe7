"""Today's command recovers a service at any step of its upgrade."""

import pytest

from rigs.disasters import destroy, expect_nothing_lost, lose_everything
from rigs.operators import code, kept, killed_recovery
from rigs.releases import released_service, take_the_last_resort
from rigs.service import KEEPERS, LONG, THREE, expect, kedge, release, require, within

ORDER = (*THREE, *KEEPERS[:3])


def upgrade(service, *names):
    for name in names:
        service.stop(name)
        service.start(name)
        require(service.opens(LONG), f"{name} stays closed")


@pytest.mark.parametrize("upgraded", [0, 1, 2, 3, 4, 5])
@pytest.mark.parametrize("replicas", ["run", "are lost"])
def test_a_service_is_recovered_with_some_of_its_nodes_upgraded(site, replicas, upgraded):
    service = released_service(site, "0.5.0", KEEPERS[:3])
    service.pay(700)
    upgrade(service, *ORDER[:upgraded])
    service.pay(700)
    if replicas == "are lost":
        lose_everything(service)
    expect_nothing_lost(service, service.recover())


def test_the_last_resort_reads_a_keeper_of_0_5_0_and_seats_no_replica_of_it(site):
    service = released_service(site, "0.5.0", KEEPERS[:3])
    service.pay(700)
    require(service.opens(LONG), "a node lags")
    destroy(service, *KEEPERS[:2])
    service.add_empty_keepers()
    refused = service.recover("--without-keepers")
    is_early = code(refused) == "too_few_replicas" and refused.names("with this program")
    expect(is_early and not service.status("keeper3")["keeper"]["fenced"], "a refusal", refused)
    lose_everything(service)
    recovery = service.recover_as_advised("--without-keepers")
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)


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
    service.lose_keepers()
    unread = service.recover()
    expect(not unread.ok and unread.names("has no marker"), "an empty place to be refused", unread)
    away.rename(archive / "ledger")
    take_the_last_resort(service)
    assert kept(service) == service.paid


def test_the_status_names_the_keeper_that_holds_signatures_back(site):
    def verdict():
        return kedge("status", "--dir", service.office).json.get("verdict", "")

    service = released_service(site, "0.5.0", KEEPERS[:3])
    upgrade(service, *ORDER[:-1])
    service.stop("keeper3")
    assert within(LONG, lambda: "which these do not: keeper3." in verdict()), verdict()
    service.start("keeper3")
    assert within(LONG, lambda: "These need not sign" in verdict()), verdict()
    assert "Nobody signs" not in verdict()
