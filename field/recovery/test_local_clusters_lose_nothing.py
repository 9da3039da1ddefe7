"""`kedge cluster recover` keeps what any of the cluster's nodes holds."""

import re
import shutil

from rigs.desk import ONE
from rigs.service import LONG, THREE, empty, expect, kedge, known_issue, require, within


@known_issue("cluster recover starts no stopped spare, and offers to lose what it holds")
def test_a_stopped_spare_supplies_what_the_backup_lacks(site):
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
    run("cluster", "up", "--replicas", 3, "--spares", 1, "--banks", 1)
    terms = ["--bank", "bank01", "--currency", "EUR", "--credit-limit", 9, "--timeout", LONG]
    run("open-accounts", *terms, "A", "B")
    pay("before the backup", "replica1")
    made = kedge("backup", "--data", folder / "nodes/replica1/data", "--to", backup)
    require(made.ok, made)
    for number in range(3):
        pay(f"after the backup {number}", "spare1")
    run("cluster", "down")
    for name in THREE:
        empty(folder / "nodes" / name / "data")
    shutil.copytree(backup, folder / "nodes/replica1/data", dirs_exist_ok=True)

    refusal = kedge("cluster", "recover", "--dir", folder)
    require(offer := re.search(r"--accept-loss-after (\d+)", refusal.text), refusal)
    run("cluster", "recover", "--accept-loss-after", offer[1])
    kept = run("balance", "B", "--timeout", LONG)["balance"]
    expect(kept == 4, "all 4 payments", kept)
