"""Reads all of history again, with receipts, at a moment when the service says that it is whole."""

import random
import tempfile
import time
from functools import partial
from pathlib import Path

from kedge import KedgeError
from kedge_checker import digests
from kedge_checker.clients.collect import PAGE, READERS, read_stretch, readers, stretches
from kedge_checker.clients.site import Site
from kedge_checker.ledger import as_lines
from kedge_checker.program import Program, Stalled
from kedge_checker.record import Reread, Writer


def reread(site: Site, program: Program, record: Writer, after: str, last: int) -> None:
    """Reads up to the seqno `last`, each stretch from another replica. Stops at a failure."""
    with readers(READERS) as pool:
        for event in pool.map(partial(_reread, site, program, after), stretches(last, PAGE)):
            record.add(event)
            if event.error:
                pool.shutdown(cancel_futures=True)
                raise Stalled(f"after {after}, seqnos from {event.first} cannot be read")


def _reread(site: Site, program: Program, after: str, stretch: range) -> Reread:
    rng = random.Random(time.monotonic_ns())
    url, proven = rng.choice(site.replicas), rng.choice(stretch)
    event = Reread(after, url, stretch.start, stretch[-1], proven)
    try:
        event.digest = digests.of_lines(as_lines(read_stretch(site, url, stretch)))
        with site.operator([url]) as node, tempfile.TemporaryDirectory() as scratch:
            receipt = Path(scratch, "receipt")
            receipt.write_bytes(node.receipt(proven))
            event.verified = program.run("verify", "--identity", site.identity, receipt).output
    except KedgeError as error:
        event.error = repr(error)
    return event
