"""After the load has ended: reads the whole ledger from every node, and verifies receipts."""

import base64
import contextlib
import json
import multiprocessing
import random
import tempfile
from collections.abc import Callable
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

from kedge import KedgeError
from kedge.model import Json
from kedge_checker.clients import workload
from kedge_checker.clients.site import Site, wait_for
from kedge_checker.ledger import as_lines
from kedge_checker.program import Program, Stalled
from kedge_checker.record import (
    LEDGER,
    Final,
    Opened,
    Read,
    Record,
    Stall,
    Verified,
    Writer,
)

MOST_RECEIPTS = 300
STRETCH = 30_000
PAGE = 10_000
READERS = 8
"""As many reads of history as a node works on for the operator."""


def collect(site: Site, directory: Path, program: Program) -> int:
    """Returns the ledger's length, or 0 if the record now says why it could not be collected."""
    writer = Writer(directory, "final")
    try:
        _outlast_holds(site)
        with readers(READERS) as pool:
            differences = _save_ledger(site, pool, directory / LEDGER)
            record = Record.load(directory)
            accounts = [opened.account["id"] for opened in record.all(Opened)]
            balances = pool.map(partial(_balances, site, accounts), site.nodes)
            for url, served in zip(site.nodes, balances, strict=True):
                writer.add(Final(url, differences[url], served))
            saved = [r for r in record.all(Read) if r.kind == "receipt" and r.status == 200]
            sample = random.Random(0).sample(saved, min(len(saved), MOST_RECEIPTS))
            shares = [sample[share::READERS] for share in range(READERS)]
            for verdicts in pool.map(partial(_verify_receipts, site, program), shares):
                for event in verdicts:
                    writer.add(event)
    except KedgeError as error:
        writer.add(Stall(f"a node did not serve its ledger, balances or chains: {error!r}"))
        return 0
    return len(record.ledger)


def _outlast_holds(site: Site) -> None:
    """The judge names any that never ends."""
    accounts = workload.first_accounts(site.banks())
    with site.operator(site.nodes) as operator, contextlib.suppress(Stalled):
        wait_for("the holds", lambda: not any(operator.account(it.id).held for it in accounts))


def readers(count: int) -> Executor:
    """Not forks: a client's threads outlast its call, and a fork would inherit their locks."""
    return ProcessPoolExecutor(count, multiprocessing.get_context("spawn"))


def last_seqno(site: Site) -> int:
    with site.operator(site.nodes) as operator:
        return int(operator.call("/v1/directory").json()["as_of"])


def stretches(last: int, length: int) -> list[range]:
    return [range(first, min(first + length, last + 1)) for first in range(1, last + 1, length)]


def _save_ledger(site: Site, pool: Executor, path: Path) -> dict[str, list[int]]:
    """Saves the ledger, whole or not at all. Returns where each node's differs."""
    parts = stretches(last_seqno(site), STRETCH)
    differences: dict[str, list[int]] = {url: [] for url in site.nodes}
    draft = path.with_suffix(".new")
    with draft.open("wb") as file:
        compared = pool.map(partial(_compare, site), parts)
        for stretch, (lines, dissenters) in zip(parts, compared, strict=True):
            file.write(lines)
            for url in dissenters:
                differences[url].append(stretch.start)
    draft.replace(path)
    return differences


def _compare(site: Site, stretch: range) -> tuple[bytes, list[str]]:
    """A stretch of one node's ledger, and the nodes that serve something else there."""
    parse = cache(json.loads)  # Most nodes send the very same bytes.
    turn = stretch.start // STRETCH
    asked = [site.nodes[(turn + step) % len(site.nodes)] for step in range(len(site.nodes))]
    served = {url: read_stretch(site, url, stretch, parse) for url in asked}
    first = served[asked[0]]
    return as_lines(first), [url for url in asked if served[url] != first]


def read_stretch(
    site: Site, url: str, stretch: range, parse: Callable[[bytes], Json] = json.loads
) -> list[Json]:
    found: list[Json] = []
    following: int | None = stretch.start
    with site.operator([url]) as node:
        while following is not None and following < stretch.stop:
            limit = min(PAGE, stretch.stop - following)
            page = parse(node.call(f"/v1/transactions?from={following}&limit={limit}").body)
            found += page["transactions"]
            following = page["next"]
    return found


def _balances(site: Site, accounts: list[str], url: str) -> dict[str, int]:
    with site.operator([url]) as node:
        return {account: node.account(account).balance for account in accounts}


def _verify_receipts(site: Site, program: Program, saved: list[Read]) -> list[Verified]:
    """Verifies receipts that were saved under any identity, and spoilt copies of some."""
    verdicts = []
    with site.operator(site.nodes) as operator, tempfile.TemporaryDirectory() as scratch:
        receipt, chain = Path(scratch, "receipt"), Path(scratch, "chain")
        for number, read in enumerate(saved):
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
