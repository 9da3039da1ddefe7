"""Each program in examples/ does what it says, on a running cluster."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from real_cluster import LONG, Cluster

ROOT = Path(__file__).parents[2]
# What each prints, and the balances that it leaves.
EXAMPLES = {
    "instant_payments": (
        ["set aside: 950", "rent: settled", "lottery: released", "hasty: expired", "set aside: 0"],
        {"ann": -900, "bob": 900},
    ),
    "currency_trade": (
        ["one leg: ['group_failed', 'unknown_hold']", "both legs: ['settled', 'settled']"],
        {"paris_eur": -1000, "boston_eur": 1000, "paris_usd": 1100, "boston_usd": -1100},
    ),
    "net_cycle": (
        [
            *("north to east: held", "north to west: held", "south to west: held"),
            "the cycle: ['settled', 'settled', 'settled']",
        ],
        {"north": -700, "south": -200, "east": 500, "west": 400},
    ),
    "business_day": (
        [
            *("opening: 5000", "paid: 2200", "received: 300", "closing: 3100"),
            *("with bank01: paid 1000, received 0", "with bank03: paid 1200, received 300"),
        ],
        {"issue": -6000, "north": 3100, "south": 2900},
    ),
    "refund": (
        ["first return: settled", "second return: already_returned"],
        {"cleo": -20, "shop": 20},
    ),
}


@pytest.fixture
def cluster(program, tmp_path):
    cluster = Cluster(program, tmp_path / "cluster")
    try:
        cluster.do("up", "--replicas", "3", "--banks", "4")
        yield cluster
    finally:
        cluster.do("down")


@pytest.mark.parametrize("name", sorted({it.stem for it in ROOT.glob("examples/*.py")} - {"local"}))
def test_an_example(program, cluster, name):
    printed, balances = EXAMPLES[name]
    command = [sys.executable, ROOT / f"examples/{name}.py", cluster.home]
    environment = os.environ | {"PYTHONPATH": str(ROOT / "python"), "KEDGE": str(program)}
    output = subprocess.check_output(command, env=environment, text=True, timeout=2 * LONG)
    assert output.splitlines() == printed
    with cluster.client("operator") as operator:
        assert {it: operator.account(it).balance for it in balances} == balances
