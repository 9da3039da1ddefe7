"""`kedge cluster recover` keeps what any of the cluster's nodes holds."""

import re
import shutil

import pytest

from rigs.desk import ONE
from rigs.service import KEEPERS, LONG, THREE, empty, expect, kedge, require, within


@pytest.mark.parametrize("role", ["spare", "keeper"])
def test_a_stopped_node_supplies_what_the_backup_lacks(site, role):
    folder, backup = site.dir / "cluster", site.dir / "backup"

    def run(*words):
        require((done := kedge(*words, "--dir", folder)).ok, f"{words}: {done}")
        return done.json

    def pay(reference, holder):
        def is_held():
            logs = folder.glob(f"nodes/{holder}/data/ledger/*.segment")
            return any(reference.encode() in log.read_bytes() for log in logs)

        run("pay", "--as", "bank01", *ONE, "--reference", reference, "--timeout", LONG)
        require(within(LONG, is_held), f"{holder} lags")

    site.callback(kedge, "cluster", "down", "--dir", folder)
    run("cluster", "up", "--replicas", 3, "--spares", 1, "--keepers", 5, "--banks", 1)
    terms = ["--bank", "bank01", "--currency", "EUR", "--credit-limit", 9, "--timeout", LONG]
    run("open-accounts", *terms, "A", "B")
    pay("before the backup", "replica1")
    made = kedge("backup", "--data", folder / "nodes/replica1/data", "--to", backup)
    require(made.ok, made)
    for number in range(3):
        pay(f"after the backup {number}", f"{role}1")
    run("cluster", "down")
    for name in {*THREE, "spare1", *KEEPERS} - {f"{role}1"}:
        empty(folder / "nodes" / name / "data")
    shutil.copytree(backup, folder / "nodes/replica1/data", dirs_exist_ok=True)

    refusal = kedge("cluster", "recover", "--without-keepers", "--dir", folder)
    require(offer := re.search(r"--accept-loss-after (\d+)", refusal.text), refusal)
    run("cluster", "recover", "--without-keepers", "--accept-loss-after", offer[1])
    kept = run("balance", "B", "--timeout", LONG)["balance"]
    expect(kept == 4, "all 4 payments", kept)


def test_a_dry_run_of_a_stopped_cluster_hears_its_keepers_and_leaves_them_stopped(site):
    folder = site.dir / "cluster"
    site.callback(kedge, "cluster", "down", "--dir", folder)
    for words in (["up", "--replicas", 3, "--banks", 1], ["down"]):
        require((done := kedge("cluster", *words, "--dir", folder)).ok, done)

    dry_run = kedge("cluster", "recover", "--dry-run", "--dir", folder)
    expect(dry_run.json.get("following") == "keepers", "a recovery through the keepers", dry_run)
    nodes = kedge("status", "--dir", folder).json["nodes"]
    expect(all("error" in node for node in nodes), "every node to be stopped again", nodes)
