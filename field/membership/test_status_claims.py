"""`kedge status` claims no more protection than the service has."""

import pytest

from rigs.gaps import hide_first_segment, refill_slowly
from rigs.operators import settle
from rigs.outages import WATCH
from rigs.service import LONG, THREE, expect, kedge, require, within


def status(service):
    return kedge("status", "--dir", service.office).json


def test_a_site_with_the_only_history_may_lose_payments(site):
    def outcome():
        losses = status(service).get("site_losses", [])
        return next((it["outcome"] for it in losses if it["lost"] == ["north"]), None)

    service = site.service(names={"replica1": "north"}, snapshot_every=250)
    service.pay(1000)
    require(within(LONG, lambda: outcome() == "recovered"), "north is not safe to lose")
    hide_first_segment(service, "replica1")
    service.stop(*service.keepers)
    service.start()
    service.await_keepers()
    service.pay(1)
    expect(within(LONG, outcome) == "may_lose", "a possible loss", status(service)["verdict"])


def test_a_spare_that_lacks_the_history_is_not_called_ready(site):
    service = site.service(names=(*THREE, "spare1"), snapshot_every=250, proxied=True)
    refill_slowly(service, "spare1")
    is_said = within(WATCH, lambda: "1 of 1 spares" in status(service)["verdict"])
    is_whole = service.status("spare1").get("history_complete")
    expect(is_whole or not is_said, "no all-clear yet", status(service).get("verdict"))


@pytest.mark.parametrize(("role", "verb"), [("spare", "add"), ("mirror", "admit")])
def test_a_dead_node_is_shown_although_another_has_its_url(site, role, verb):
    dead, new = f"{role}1", f"{role}2"
    service = site.service(names=["replica1", dead])
    service.kill(dead)
    service.ports[new] = service.ports.pop(dead)
    service.init("--add", **service.settings)
    service.start(new)
    service.operate(role, verb, new, "--timeout", LONG)
    settle(service, new)

    shown = [node["name"] for node in status(service)["nodes"]]
    expect(
        sorted(shown) == sorted(["replica1", dead, new, *service.keepers]), "each node once", shown
    )
