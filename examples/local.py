"""Clients for the local cluster whose folder is the program's argument."""

import json
import sys
from pathlib import Path

from kedge import Client, NewAccount

if len(sys.argv) != 2:
    sys.exit("give the folder of a cluster from `kedge cluster up --dir FOLDER --banks 4`")
FOLDER = Path(sys.argv[1])


def client(caller: str) -> Client:
    nodes = json.loads((FOLDER / "cluster.json").read_text())["nodes"]
    return Client(
        [node["url"] for node in nodes if node["role"] == "replica"],
        identity=FOLDER / "service.pem",
        certificate=FOLDER / f"{caller}.pem",
        key=FOLDER / f"{caller}.key",
    )


def bank(name: str, credit_limit: int = 10**6, **currencies: str) -> Client:
    """That bank's client, once the operator has opened its accounts: `ann="EUR"`."""
    if accounts := [NewAccount(it, name, code, credit_limit) for it, code in currencies.items()]:
        with client("operator") as operator:
            operator.open_accounts(accounts)
    return client(f"banks/{name}")
