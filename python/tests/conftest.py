import os
from pathlib import Path

import pytest

from kedge import NewAccount
from real_cluster import PAYEE, PAYER, Cluster

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def program():
    """The `kedge` program: the one that $KEDGE names, or else the release build."""
    path = Path(os.environ.get("KEDGE", ROOT / "target/release/kedge")).resolve()
    assert path.exists(), f"{path} is missing; run `cargo build --release` or set KEDGE"
    return path


@pytest.fixture(scope="module")
def cluster(program, tmp_path_factory):
    cluster = Cluster(program, tmp_path_factory.mktemp("kedge") / "cluster")
    try:
        cluster.do("up", "--replicas", "3", "--banks", "2")
        with cluster.client("operator") as operator:
            accounts = [
                NewAccount(PAYER, "bank01", "EUR", 10**6),
                NewAccount(PAYEE, "bank02", "EUR"),
            ]
            operator.open_accounts(accounts)
        yield cluster
    finally:
        cluster.do("down")
