"""A local cluster's commands neither undo an unattended recovery, nor start one."""

import json
import os
import subprocess
from signal import SIGCONT, SIGKILL, SIGSTOP

from rigs.outages import WATCH
from rigs.service import LONG, expect, kedge, program, require, within
from rigs.unattended import RECOVER_AFTER, SPARES


def test_a_node_is_not_started_with_the_certificate_from_before(site):
    folder = site.dir / "cluster"
    site.callback(kedge, "cluster", "down", "--dir", folder)
    shape = ["--replicas", 3, "--spares", 3, "--keepers", 3, "--recover-after", RECOVER_AFTER]
    require((up := kedge("cluster", "up", "--dir", folder, *shape)).ok, f"up: {up}")
    first, own = (folder / "service.pem").read_text(), folder / "nodes/spare1/service.pem"
    for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
        if node["role"] == "replica":
            os.kill(node["pid"], SIGKILL)
    require(within(LONG, lambda: own.read_text() != first), "no recovery")

    assert kedge("cluster", "stop", "--dir", folder, "spare1").ok
    assert kedge("cluster", "start", "--dir", folder, "spare1").ok
    assert own.read_text() != first


def test_a_slow_dry_run_starts_no_recovery(site):
    def pids(role):
        nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        return {node["pid"] for node in nodes if node["role"] == role and node.get("pid")}

    def has_recovered():
        return "going on under" in (folder / "logs/keeper1.log").read_text()

    folder = site.dir / "cluster"
    site.callback(kedge, "cluster", "down", "--dir", folder)
    shape = ["--replicas", 3, "--spares", 3, "--keepers", 3, "--recover-after", RECOVER_AFTER]
    require((up := kedge("cluster", "up", "--dir", folder, *shape)).ok, f"up: {up}")
    stopped = pids("spare")
    require(kedge("cluster", "stop", "--dir", folder, *SPARES).ok, "the spares did not stop")
    for pid in pids("replica"):
        os.kill(pid, SIGSTOP)
        site.callback(os.kill, pid, SIGKILL)

    words = [program(), "cluster", "recover", "--dir", folder, "--dry-run"]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL) as dry_run:
        require(within(LONG, lambda: pids("spare") - stopped), "no spare was started")
        dry_run.send_signal(SIGSTOP)
        recovered = within(WATCH, has_recovered)
        dry_run.send_signal(SIGCONT)
    expect(not recovered, "no recovery", "one")
