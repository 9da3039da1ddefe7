"""A service that release 0.1.0 made, under this program, with both releases' Python packages."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from kedge import Outcome, Payment, Unavailable
from kedge.verifier import Anchor, verify_receipt
from real_cluster import LONG, Cluster, check_with_public_libraries

RELEASES = os.environ.get("KEDGE_RELEASES")
RELEASED = f"{RELEASES}/0.1.0"
KEEPERS = "keeper1", "keeper2", "keeper3"
pytestmark = pytest.mark.skipif(not RELEASES, reason="needs release 0.1.0 in KEDGE_RELEASES")

# What a bank wrote against that release's documents.
RELEASED_BANK = """
import json, pathlib, sys
import kedge
from kedge.verifier import Anchor, verify_receipt

home, urls = pathlib.Path(sys.argv[1]), sys.argv[2:]
keys = {"certificate": home / "banks/bank01.pem", "key": home / "banks/bank01.key"}
with kedge.Client(urls, identity=home / "service.pem", **keys) as bank:
    payments = [kedge.Payment("A", "B", 7, "EUR", "old client")] * 2
    outcomes = bank.channel("old").pay(payments)
    assert bank.channel("old", sequence=0).pay(payments) == outcomes
    assert bank.status()["state"] == "open" and bank.account("A").balance < 0
    listed, anchor = list(bank.transactions()), Anchor.from_pem((home / "service.pem").read_bytes())
    proven = [verify_receipt(anchor, bank.receipt(each["seqno"])).transaction for each in listed]
print(json.dumps({"package": kedge.__file__, "listed": listed, "proven": proven}))
"""
FIRST_DAY = """
import pathlib, sys
from kedge import Client, NewAccount, Payment

def client(name, home=pathlib.Path(sys.argv[1])):
    keys = {"certificate": home / f"{name}.pem", "key": home / f"{name}.key"}
    return Client(sys.argv[2:], identity=home / "service.pem", **keys)

accounts = [NewAccount("A", "bank01", "EUR", 1000), NewAccount("B", "bank02", "EUR")]
client("operator").open_accounts(accounts)
print(client("banks/bank01").channel("gw").pay([Payment("A", "B", 1, "EUR", "format 1")])[0].seqno)
"""


def as_released_bank(cluster, script):
    environment = os.environ | {"PYTHONPATH": f"{RELEASED}/python"}
    command = [sys.executable, "-P", "-c", script, cluster.home, *cluster.urls()]
    return json.loads(subprocess.check_output(command, env=environment))


def add_keepers(cluster):
    """Under 0.5.0. A certificate from 0.1.0 names no replicas, so that takes a recovery first."""
    cluster.do("up")
    cluster.do("recover")
    for _ in KEEPERS:
        cluster.do("add", "--keeper")
    command = [cluster.program, "keeper", "add", *KEEPERS, "--timeout", str(LONG)]
    subprocess.run([*command, "--dir", cluster.home], check=True)
    cluster.do("down")


@pytest.fixture(scope="module")
def upgraded(program, tmp_path_factory):
    """The cluster, and the outcomes of one payment in each format."""
    home = tmp_path_factory.mktemp("kedge") / "cluster"
    old, new = Cluster(Path(RELEASED) / "target/release/kedge", home), Cluster(program, home)
    try:
        old.do("up", "--replicas", "3", "--banks", "2")
        outcomes = [Outcome(as_released_bank(old, FIRST_DAY), "settled")]
        # Its replicas cannot be told from the thief of a mirror's key.
        refusal = pytest.raises(Unavailable, match="not upgraded yet")
        with old.client("banks/bank01", patience=0) as bank, refusal:
            bank.account("A")
        old.do("down")
        add_keepers(Cluster(Path(RELEASES) / "0.5.0/target/release/kedge", home))
        new.do("up")
        with new.client("banks/bank01") as bank:
            deadline = time.monotonic() + 180
            while bank.status()["format"] != 2:
                assert time.monotonic() < deadline, "the ledger stays in format 1"
                time.sleep(0.05)
            outcomes += bank.channel("gw").pay([Payment("A", "B", 2, "EUR", "format 2")])
        yield new, outcomes
    finally:
        new.do("down")


def test_every_verifier_proves_receipts_of_both_formats(upgraded):
    cluster, outcomes = upgraded
    assert [outcome.time is None for outcome in outcomes] == [True, False]
    anchor = Anchor.from_pem(cluster.identity.read_bytes())
    with cluster.client("operator") as operator:
        for outcome in outcomes:
            receipt = operator.receipt(outcome.seqno)
            check_with_public_libraries(receipt, cluster.identity, outcome.seqno)
            assert verify_receipt(anchor, receipt).transaction["time"] == outcome.time
        listed = list(operator.transactions())
        assert {"genesis", "upgrade", "payment"} < {each["kind"] for each in listed}
        for each in listed:
            proven = verify_receipt(anchor, operator.receipt(each["seqno"])).transaction
            assert proven.items() <= each.items() and "time" in proven


def test_the_released_client_pays_and_its_verifier_reads_payments_of_both_formats(upgraded):
    cluster, _ = upgraded
    seen = as_released_bank(cluster, RELEASED_BANK)
    assert Path(seen["package"]).is_relative_to(RELEASED)
    times = [each.pop("time") for each in seen["listed"]]
    assert [each is None for each in times] == [True, False, False, False]
    # Only this release's client has signed, and the released verifier knows of no author.
    authors = [each.pop("signed_by", None) for each in seen["listed"]]
    assert [each is not None for each in authors] == [False, True, False, False]
    assert seen["proven"] == seen["listed"]
