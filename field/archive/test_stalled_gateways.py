"""A request that stalls leaves the archive unread only if nothing makes up for it."""

import threading

import pytest

from rigs.archives import pay_into_archive
from rigs.bucket_gateways import two_gateways
from rigs.operators import code
from rigs.service import expect, kedge, require


def stopped_service(site):
    """Also gives a wait that lasts as long as the test."""
    service, is_over = site.service(archive="s3://b/p"), threading.Event()
    site.callback(is_over.set)
    pay_into_archive(service, 10)
    service.kill()
    return service, is_over.wait


@pytest.mark.parametrize(
    ("command", "asked", "places"),
    [
        ("audit", ".entries", (0, 1)),
        ("rehearse", ".entries", (0, 1)),
        ("rehearse", "prefix=p/unsealed", (0,)),
        ("rehearse", "prefix=p/unsealed", (1,)),
    ],
)
def test_one_stalled_request_is_made_up_for(site, command, asked, places):
    gateways, once = two_gateways(site), threading.Lock()
    service, stall = stopped_service(site)
    for place in places:
        gateways[place].fault = lambda path: asked in path and once.acquire(False) and not stall()
    done = kedge(command, "--archive", "s3://b/p", "--identity", service.identity)
    require(once.locked(), "no request stalled")
    expect(done.ok, "success", done)


def test_a_gateway_whose_every_listing_of_runs_stalls_is_unread(site):
    _, silent = two_gateways(site)
    service, stall = stopped_service(site)
    silent.fault = lambda path: "prefix=p/unsealed" in path and not stall()
    drill = kedge("rehearse", "--archive", "s3://b/p", "--identity", service.identity)
    expect(code(drill) == "archive_unread" and drill.names("gateway 2 of 2"), "a refusal", drill)
