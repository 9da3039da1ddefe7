"""A node takes its peers' connections, and lets go of those that are dead."""

import socket
import subprocess
from pathlib import Path

from rigs.outages import WATCH, leader_first
from rigs.service import KEEPERS, LONG, expect, free_port, kedge, require, table, within


def sockets(*words):
    return subprocess.check_output(["ss", "-Htn", *words], text=True).splitlines()


def test_a_node_listens_once_its_ipv6_name_resolves(isolated_site):
    def listens():
        if not service.is_running("replica1"):
            return True  # Its supervisor would start it again.
        with socket.socket(socket.AF_INET6) as probe:
            return probe.connect_ex(("::1", port)) == 0

    site = isolated_site
    for name, text in ("hosts", "127.0.0.1 localhost\n"), ("nsswitch.conf", "hosts: files\n"):
        (site.dir / name).write_text(text)
        site.network.mount(Path("/etc") / name, "--bind", site.dir / name)
    service, config = site.machines(site.dir / "office", ["replica1"]), site.dir / "cluster.toml"
    port = service.ports["replica1"]
    config.write_text(
        f'banks = ["bank"]\n[[replicas]]\nname = "replica1"\nurl = "https://late.test:{port}"\n'
        + "".join(table("keeper", name, free_port()) for name in KEEPERS[:3])
    )
    require((made := kedge("init", "--config", config, "--dir", service.office)).ok, made)
    service.start()
    (site.dir / "hosts").write_text("127.0.0.1 localhost\n::1 late.test\n")
    expect(within(WATCH, listens), "it to listen on its name's address", sockets("-l"))


def test_a_dead_peers_connections_are_closed_or_probed(isolated_site):
    def calls_of(name):
        lines = sockets("-p", "state", "established")
        return {it.split()[2] for it in lines if f"pid={service.processes[name].pid}," in it}

    def left_for_good():
        lines = sockets("-o", "state", "established")
        return [it for it in lines if it.split()[3] in calls and "timer:" not in it]

    service = isolated_site.service()
    dead = leader_first(service)[0]
    require(calls := within(LONG, lambda: calls_of(dead)), f"{dead} calls nobody")
    isolated_site.network.cut(service.ports_of(dead), service.ports.values())
    service.kill(dead)
    expect(within(WATCH, lambda: not left_for_good()), "none to be left", left_for_good())
