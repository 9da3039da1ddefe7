"""`kedge status` counts a keeper towards surviving a disaster only if it would help."""

import re

import pytest

from rigs.disasters import destroy
from rigs.gaps import refill_slowly
from rigs.keepers import counts, heard
from rigs.service import KEEPERS, LONG, THREE, expect, in_toml, kedge, one_operator, require, within


def status(service):
    return kedge("status", "--dir", service.office).json


def test_an_emptied_keeper_does_not_count_until_it_has_the_history_again(site):
    def gauges():
        node = service.connect(service.leader(), "operator")
        node.request("GET", "/metrics")
        text = node.getresponse().read().decode()
        node.close()
        return dict(re.findall(r"^kedge_keepers_(\w+) (\d+)", text, re.MULTILINE))

    def is_alarmed():
        return any("surviving a disaster: keeper1" in it for it in service.alarms())

    service = site.service(names=[*THREE, *KEEPERS[:3]], snapshot_every=250, proxied=True)
    refill_slowly(service, "keeper1")
    require(within(LONG, lambda: counts(service, "keeper1")), "it does not count")
    require(within(LONG, lambda: "keeper1" in heard(service).get("working", ())), "it is not fed")
    verdict = status(service)["verdict"]
    require(not service.status("keeper1")["history_complete"], "it has refilled already")
    expect("3 of 3 keepers work" not in verdict, "no all-clear", verdict)
    assert within(LONG, lambda: "Payments reach keeper1, but" in status(service)["verdict"])
    assert within(LONG, lambda: gauges().items() >= {("working", "3"), ("complete", "2")})
    assert within(LONG, is_alarmed)

    service.slow_down()
    assert within(LONG, lambda: "3 of 3 keepers work" in status(service)["verdict"])
    assert not is_alarmed()


def test_no_site_is_safe_to_lose_by_the_help_of_a_dead_keeper(site):
    def outcome():
        losses = status(service).get("site_losses", [])
        return next((it["outcome"] for it in losses if it["lost"] == ["north"]), None)

    sites = dict.fromkeys((*THREE, "keeper1"), "north") | {"keeper2": "east", "keeper3": "west"}
    service = site.service(names=sites)
    require(within(LONG, lambda: outcome() == "recovered"), "north is not safe to lose")
    destroy(service, "keeper3")
    require(within(LONG, lambda: len(heard(service).get("working", ())) == 2), "it works")
    expect(within(LONG, outcome) == "may_lose", "a possible loss", status(service)["verdict"])
    assert "share a site with other nodes, and fail with them: keeper1." in str(status(service))


def on_machines(site, machines, sites):
    """A service whose nodes have these last numbers in their addresses."""
    names = [*THREE, *KEEPERS[:3]]
    service = site.machines(site.dir / "office", names)
    lines = in_toml({"banks": ["bank"]} | one_operator())
    for name, machine in zip(names, machines, strict=True):
        port = service.ports[name]
        lines += [f"[[{service.role(name)}s]]", f'name = "{name}"', f'listen = "0.0.0.0:{port}"']
        lines += [f'url = "https://127.0.0.{machine}:{port}"']
        lines += [f'site = "{sites[name]}"'] if name in sites else []
    (config := site.dir / "cluster.toml").write_text("\n".join(lines))
    require((made := kedge("init", "--config", config, "--dir", service.office)).ok, made)
    service.start()
    return service


@pytest.mark.parametrize(
    ("machines", "survived", "north", "words"),
    [
        ("123456", 1, "recovered", "3 of 3 keepers work. It"),
        ("123445", 0, "recovered", "share a machine with other nodes, and fail with them: keeper1"),
        ("123123", 1, "may_lose", "replicas and spares together could lose acknowledged payments"),
        ("111111", 1, "recovered", "All its nodes share one machine"),
    ],
)
def test_keepers_that_share_a_machine_fail_together(
    isolated_site, machines, survived, north, words
):
    def once_all_work():
        now = status(service)
        counted = re.findall("3 of 3 (?:replicas|keepers) work", now.get("verdict", ""))
        return len(counted) == 2 and now["site_losses"] and now

    sites = dict(zip(THREE, ("north", "north", "south"), strict=True))
    service = on_machines(isolated_site, machines, sites)
    require(now := within(LONG, once_all_work), "it does not open")
    (outcome,) = (it["outcome"] for it in now["site_losses"] if it["lost"] == ["north"])
    said = now["failures_survived"], outcome, words in now["verdict"]
    expect(said == (survived, north, True), (survived, north, words), now["verdict"])
