"""Private network and process namespaces, so that firewall rules and signals reach nothing else."""

import os
import subprocess
import sys
from pathlib import Path

OUTER = "KEDGE_CHECKER_OUTER_NETWORK"


def enter() -> str | None:
    """Runs this program again inside new namespaces. Returns None there, or why it cannot."""
    network = str(Path("/proc/self/ns/net").readlink())
    if os.environ.get(OUTER, network) != network:
        return None
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if os.geteuid() != 0:
        unshare.append("--map-root-user")
    # The shell stays as process 1, which reaps the nodes that `kedge cluster` detaches.
    inside = [*unshare, "sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
    try:
        trial = subprocess.run([*inside, "nft", "list", "ruleset"], capture_output=True, text=True)
    except FileNotFoundError:
        return "unshare is not installed"
    if trial.returncode != 0:
        return f"a network namespace with nftables could not be made ({trial.stderr.strip()})"
    os.execvpe("unshare", [*inside, *sys.orig_argv], os.environ | {OUTER: network})
