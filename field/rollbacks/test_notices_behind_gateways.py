"""Lost replicas stay closed while anything that could tell of a recovery is unread."""

import shutil
import threading

import pytest

from rigs.archives import pay_into_archive
from rigs.bucket_gateways import no_fault, two_gateways
from rigs.identities import NEW, answering
from rigs.operators import APPROVALS, planned
from rigs.service import LONG, THREE, expect, require, within


def recovered_elsewhere(site, objects):
    """Gives the service under its ended identity, and the archive as it was before the recovery."""
    service = site.service(archive="s3://b/p", **APPROVALS)
    pay_into_archive(service, 10)
    service.kill()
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


def stays_closed_until(service, words):
    def is_said():
        expect(not answering(service), "no answer under the ended identity", "one")
        return any(words in f"{service.log(name)}{service.status(name)}" for name in THREE)

    expect(within(LONG, is_said), words, service.status("replica1"))


@pytest.mark.parametrize("dark", [0, 1])
def test_a_dark_gateway_does_not_hide_the_others_notice(site, dark):
    gateways, is_over = two_gateways(site), threading.Event()
    service, _ = recovered_elsewhere(site, gateways[0].objects)
    service.kill(*NEW)
    site.callback(is_over.set)
    gateways[dark].fault = lambda _: not is_over.wait()
    service.start(*THREE)
    stays_closed_until(service, "has gone on as")


def test_a_gateway_that_lags_cannot_say_that_there_is_no_notice(site):
    lagging, down = two_gateways(site)
    service, before = recovered_elsewhere(site, down.objects)
    service.kill(*NEW)
    lagging.objects, down.fault = before, lambda _: (400, "Broken")
    service.start(*THREE)
    stays_closed_until(service, "gateway 2 of 2")
    down.fault = no_fault
    stays_closed_until(service, "has gone on as")


def test_a_failed_listing_does_not_hide_the_new_replicas(site):
    gateways = two_gateways(site)
    service, _ = recovered_elsewhere(site, gateways[0].objects)

    def lose_the_notice(path):
        return "ended" in path and (404, "NoSuchKey")

    for gateway in gateways:
        gateway.fault = lambda path: (403, "Denied") if "?" in path else lose_the_notice(path)
    service.start(*THREE)
    stays_closed_until(service, "the archive cannot be read: unsealed")
    for gateway in gateways:
        gateway.fault = lose_the_notice
    stays_closed_until(service, "a recovery has ended identity")
