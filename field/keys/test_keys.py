"""Who holds the operators' keys once the runbook has been followed."""

import re
import shutil
import subprocess
from pathlib import Path

from rigs.service import kedge, require

SETUP = Path(__file__).parents[2] / "docs/operator/setup.md"


def test_the_runbook_leaves_too_few_keys_in_the_office_to_approve(site):
    """The folder is copied for safe keeping. Whoever has a copy tries every key in it."""
    service = site.service(operators=3, operators_needed=2)
    holders = shutil.copytree(service.office / "operators", site.dir / "holders")
    for command in re.findall(r"^shred -u office/.*", SETUP.read_text(), re.M):
        subprocess.run(command, shell=True, cwd=site.dir, check=True)

    plan = site.dir / "plan.json"
    change = ["key", "add", "--dir", service.office, "--operator", "ab" * 32]
    require(kedge(*change, "--dry-run", "--plan", plan).ok, "no plan")

    def approve(key):
        return kedge("approve", plan, "--cert", key.with_suffix(".pem"), "--key", key).ok

    left = [key for key in service.office.rglob("*.key") if key.with_suffix(".pem").exists()]
    assert [approve(key) for key in left if "nodes" not in key.parts].count(True) > 0
    refusal = kedge(*change, "--approved", plan)
    assert not refusal.ok, "the keys in the office were enough"
    assert refusal.names("not_approved") or refusal.names("must approve"), refusal
    assert approve(holders / "operator2.key") and kedge(*change, "--approved", plan).ok
