"""What stops an ended identity, or one that has lost payments, stops no healthy service."""

import shutil

import pytest

from rigs.identities import bring_back
from rigs.service import LONG, THREE, empty, expect, require, within

# A replica that commits asks the other nodes every five seconds.
WATCH = 12


def expect_to_go_on(service):
    """Through a total restart too, since a roll call asks more nodes than a leader does."""

    def stopped():
        return [name for name in THREE if service.status(name).get("state") == "recovering"]

    service.pay(1)
    require(within(LONG, lambda: all(map(service.is_current, THREE))), "a replica is behind")
    expect(not within(WATCH, stopped), "no replica to stop", service.status("replica1"))
    service.kill(*THREE)
    service.start(*THREE)
    expect(service.try_to_pay(seconds=LONG), "payments", service.status("replica1"))


def test_a_mirror_that_runs_under_a_copys_successor_stops_nothing(site):
    service, copy = site.service(names=(*THREE, "mirror1")), ("spare1", "spare2", "spare3")
    service.pay(10)
    backup, real = service.back_up(site.dir / "backup"), site.dir / "real.pem"
    shutil.copy(service.identity, real)
    service.kill(*THREE)
    service.lose_keepers()
    service.prepare(*copy)
    shutil.copytree(backup, service.data("spare1"), dirs_exist_ok=True)
    service.start(*copy)
    require((recovery := service.recover_as_advised("--onto", ",".join(copy))).ok, recovery)
    shutil.copy(service.identity, service.node("mirror1") / "service.pem")
    require(within(LONG, lambda: service.is_current("mirror1")), "the mirror did not follow")

    service.identity = real
    bring_back(service, *THREE)
    expect_to_go_on(service)


@pytest.mark.parametrize("holder", ["spare1", "replica3"])
def test_blocks_that_a_retired_key_signed_beyond_its_end_stop_nothing(site, holder):
    """Only a listed replica's own log does. This replica finds the files on an empty disk."""
    service = site.service(names=dict.fromkeys((*THREE, holder)))
    service.pay(1)
    require(service.opens(LONG), "some node is behind")
    service.kill()
    for name in (imaged := (*THREE, *service.keepers)):
        shutil.copytree(service.node(name), site.dir / name)
    service.start()
    for _ in range(3):
        service.pay(30, "forged")
    require(service.opens(LONG), "some node is behind")
    service.stop()
    forged = shutil.copytree(service.data(holder) / "ledger", site.dir / "forged")
    for name in imaged:
        shutil.rmtree(service.node(name))
        shutil.copytree(site.dir / name, service.node(name))
    service.start(*imaged)
    require((recovery := service.recover()).ok, recovery)

    if holder in THREE:
        service.kill(holder)
        empty(service.data(holder))
        shutil.copytree(forged, service.data(holder) / "ledger")
    shutil.copy(service.identity, service.node(holder) / "service.pem")
    service.start(holder)
    has_seen = within(LONG, lambda: "No recovery admits that" in service.log(holder))
    require(has_seen, f"{holder} did not find the blocks: {service.log(holder)[-500:]}")
    expect_to_go_on(service)
