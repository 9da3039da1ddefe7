"""The central bank funds two banks. They pay each other for a day, and one reads its closing."""

import json
import os
import subprocess

from kedge import Payment
from local import FOLDER, bank

# Only the central bank's account may go below zero. What it owes is the money in the ledger.
central = bank("bank01", credit_limit=10**12, issue="EUR")
north = bank("bank02", credit_limit=0, north="EUR")
south = bank("bank03", credit_limit=0, south="EUR")


def close_day() -> str:
    """A date ends by itself. The operator closes it now, so that this program need not wait."""
    command = [os.environ.get("KEDGE", "kedge"), "--json", "day", "close", "--dir", str(FOLDER)]
    return str(json.loads(subprocess.check_output(command))["closed"])


# Each id is the reference of a transfer outside the ledger, so no transfer is credited twice.
central.pay([Payment("issue", "north", 5000, "EUR", id="RTGS-4711")])
central.pay([Payment("issue", "south", 2000, "EUR", id="RTGS-4712")])
close_day()

north.pay([Payment("north", "south", 1200, "EUR", "salaries")])
south.pay([Payment("south", "north", 300, "EUR", "fees")])
north.pay([Payment("north", "issue", 1000, "EUR", "back to reserves")])

(position,) = north.closing(close_day())["positions"]
for figure in "opening", "paid", "received", "closing":
    print(f"{figure}: {position[figure]}")
for other in position["with"]:
    print(f"with {other['bank']}: paid {other['paid']}, received {other['received']}")
