"""Lost replicas and keepers return, and a gateway that could tell of the last resort fails."""

import shutil
import threading

import pytest

from rigs.archives import pay_into_archive
from rigs.bucket_gateways import no_fault, two_gateways
from rigs.identities import NEW, answering, bring_back, expect_to_hear_of_the_end
from rigs.operators import APPROVALS, planned
from rigs.service import LONG, THREE, expect, require, within


def recovered_elsewhere(site, objects):
    """Gives the service under its ended identity, and the archive as it was before the recovery."""
    service = site.service(archive="s3://b/p", **APPROVALS)
    pay_into_archive(service, 10)
    service.kill()
    service.lose_keepers()
    before, old = dict(objects), shutil.copy(service.identity, site.dir / "old.pem")
    service.prepare(*NEW)
    service.start(*NEW)
    dry_run, plan = planned(service, "--accept-loss", "--onto", ",".join(NEW))
    require(dry_run.ok, dry_run)
    require((done := service.recover("--approved", plan)).ok, done)
    require(within(LONG, lambda: any("ended" in key for key in list(objects))), "no notice")
    require(within(LONG, lambda: service.status(NEW[0]).get("opening_archived")), "no opening")
    service.identity = old
    return service, before


@pytest.mark.parametrize("dark", [0, 1])
def test_a_dark_gateway_does_not_hide_the_others_notice(site, dark):
    gateways, is_over = two_gateways(site), threading.Event()
    service, _ = recovered_elsewhere(site, gateways[0].objects)
    service.kill(*NEW, *service.keepers)
    site.callback(is_over.set)
    gateways[dark].fault = lambda _: not is_over.wait()
    bring_back(service, *THREE)
    expect_to_hear_of_the_end(service)


def test_a_gateway_that_lags_hides_the_notice_only_while_the_other_is_down(site):
    lagging, down = two_gateways(site)
    service, before = recovered_elsewhere(site, down.objects)
    service.kill(*NEW, *service.keepers)
    lagging.objects, down.fault = before, lambda _: (400, "Broken")
    bring_back(service, *THREE)
    require(within(LONG, lambda: answering(service)), "they wait for the archive")
    down.fault = no_fault
    expect_to_hear_of_the_end(service)


def test_a_lost_notice_does_not_hide_the_new_replicas(site):
    gateways = two_gateways(site)
    service, _ = recovered_elsewhere(site, gateways[0].objects)
    for gateway in gateways:
        gateway.fault = lambda path: "ended" in path and (404, "NoSuchKey")
    bring_back(service, *THREE)

    def is_said():
        expect(not answering(service), "no answer under the ended identity", "one")
        return any("a recovery has ended identity" in str(service.status(it)) for it in THREE)

    expect(within(LONG, is_said), "word of the recovery", service.status("replica1"))
