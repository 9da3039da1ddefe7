"""A recovery of a working service leaves it working, in as many sites."""

import pytest
from operators import APPROVALS, killed_recovery, settle, warnings
from outages import lose_disks
from rig import LONG, THREE, expect, known_issue, require
from test_abandoned_identities import recover


def with_standby(site, spares, **settings):
    names = dict.fromkeys(THREE, "main") | dict.fromkeys(spares, "standby")
    service = site.service(names=names, sites_needed=2, **settings)
    service.pay(2500)
    settle(service)
    return service


def sites_needed(service):
    return service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["sites_needed"]


@pytest.mark.parametrize("spares", [["spare1"], ["spare1", "spare2"]], ids=["one", "two"])
@pytest.mark.parametrize("how", ["running", "held", "approved", "emptied", "rerun"])
def test_a_needed_site_that_has_only_spares_stays_needed(site, spares, how):
    settings = APPROVALS if how == "approved" else {}
    service = with_standby(site, spares, **settings)
    if how == "held":
        service.kill()
        service.start(flags=["--hold"])
    if how == "emptied":
        service.kill()
        lose_disks(service, *spares)
        service.start(*THREE, flags=["--hold"])
    if how == "rerun":
        killed_recovery(service, "publish")
    require((recovery := recover(service, settings)).ok, recovery)
    expect(sites_needed(service) == 2, "two sites", recovery.json["warnings"])
    assert "sites_lowered" not in warnings(recovery)
    service.pay(1)


def test_a_site_whose_spares_are_down_is_needed_no_more(site):
    service = with_standby(site, ["spare1"])
    service.kill("spare1")
    recovery = service.recover()
    expect(recovery.ok and "sites_lowered" in warnings(recovery), "one site", recovery)
    service.pay(1)


@known_issue("a recovery does not check before its fence that the new replicas reach each other")
def test_a_replica_that_is_cut_off_from_its_peers_makes_no_recovery_close_the_service(
    isolated_site,
):
    service = isolated_site.service()
    isolated_site.network.cut(service.ports_of("replica3"), service.ports_of(*THREE[:2]))
    service.pay(10)
    recovery = service.recover()
    expect(service.try_to_pay(), "payments under either identity", recovery)
