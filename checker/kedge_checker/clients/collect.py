"""After the load has ended: reads the whole ledger from every node, and verifies receipts."""

import base64
import itertools
import json
import random
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from kedge import Client, KedgeError
from kedge_checker.clients.site import Site
from kedge_checker.program import Program
from kedge_checker.record import (
    LEDGER,
    Final,
    Opened,
    Read,
    Record,
    Stall,
    Verified,
    Writer,
    digest,
)

MOST_RECEIPTS = 300


def collect(site: Site, directory: Path, program: Program) -> None:
    writer = Writer(directory, "final")
    record = Record.load(directory)
    accounts = [opened.account["id"] for opened in record.all(Opened)]
    try:
        with site.operator(site.nodes) as operator:
            length = _save_ledger(operator, directory / LEDGER)
            for event in _verify_receipts(record, operator, site, program):
                writer.add(event)
    except KedgeError as error:
        writer.add(Stall(f"the ledger and its chains could not be read: {error!r}"))
        return
    with ProcessPoolExecutor(len(site.nodes)) as pool:
        for final in pool.map(partial(_final, site, length, accounts), site.nodes):
            writer.add(final)


def _save_ledger(operator: Client, path: Path) -> int:
    lines = [json.dumps(transaction) + "\n" for transaction in operator.transactions()]
    path.write_text("".join(lines), encoding="utf-8")
    return len(lines)


def _final(site: Site, length: int, accounts: list[str], url: str) -> Final | Stall:
    try:
        with site.operator([url]) as node:
            served = digest(itertools.islice(node.transactions(), length))
            balances = {account: node.account(account).balance for account in accounts}
    except KedgeError as error:
        return Stall(f"{url} did not serve the whole ledger: {error!r}")
    return Final(url, served, balances)


def _verify_receipts(
    record: Record, operator: Client, site: Site, program: Program
) -> list[Verified]:
    """Verifies a sample of the receipts saved under all identities, and spoilt copies of some."""
    saved = [read for read in record.all(Read) if read.kind == "receipt" and read.status == 200]
    rng = random.Random(0)
    verdicts = []
    with tempfile.TemporaryDirectory() as scratch:
        receipt, chain = Path(scratch, "receipt"), Path(scratch, "chain")
        for number, read in enumerate(rng.sample(saved, min(len(saved), MOST_RECEIPTS))):
            seqno = int(read.target)
            genuine = base64.b64decode(read.body["receipt"])
            # A COSE_Sign1 ends with its signature.
            spoilt = genuine[:-1] + bytes([genuine[-1] ^ 1])
            chain.write_bytes(operator.chain(seqno))
            for data in [genuine, spoilt] if number % 10 == 0 else [genuine]:
                receipt.write_bytes(data)
                said = program.run("verify", "--identity", site.identity, "--chain", chain, receipt)
                verdicts.append(Verified(seqno, data is genuine, said.status == 0, said.output))
    return verdicts
