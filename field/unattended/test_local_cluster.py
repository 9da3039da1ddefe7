"""A local cluster keeps its folder's certificate, which an unattended recovery leaves behind."""

import json
import os
from signal import SIGKILL

from rigs.service import LONG, kedge, require, within
from rigs.unattended import RECOVER_AFTER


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
