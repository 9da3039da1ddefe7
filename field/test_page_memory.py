"""Pages in the making stay within the memory that a node's requests and replies may hold."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from pathlib import Path

from disks import preload
from rig import LONG, expect, require
from test_history_reads import ONE, is_indexed, open_accounts, payment, post

BANKS = [f"bank{number}" for number in range(14)]
NO_EXEC = """#include <errno.h>
int execvp(const char *file, char *const words[]) { errno = EACCES; return -1; }"""


def test_the_largest_pages_of_many_banks_fit_in_the_stated_memory(site):
    """Each bank asks for two pages at a time, which is what it may have under way."""
    service = site.service(names=ONE, snapshot_every=50_000)
    for bank in BANKS:
        added = {"changes": [{"add_bank": {"name": bank, "key": service.new_key(bank)}}]}
        require(service.ask("/v1/directory", added, "operator", LONG)[0] == 200, "no bank")
        open_accounts(service, bank, bank.upper())
    for bank in BANKS * 3:
        post(service, [payment(bank.upper(), "B", "r" * 1024)] * 3000, bank)
    service.stop()
    service.start()
    require(is_indexed(service), "no index")
    status = Path(f"/proc/{service.processes['replica1'].pid}/status")

    def mebibytes():
        return int(status.read_text().split("VmRSS:")[1].split()[0]) >> 10

    def read(bank):
        with closing(service.connect("replica1", bank, LONG)) as node:
            for _ in range(2):
                node.request("GET", f"/v1/transactions?limit=10000&account={bank.upper()}")
                reply = node.getresponse()
                reply.read()
            return reply.status

    peak = before = mebibytes()
    with ThreadPoolExecutor(2 * len(BANKS)) as pool:
        readers = [pool.submit(read, bank) for bank in BANKS * 2]
        while wait(readers, 0.01).not_done:
            peak = max(peak, mebibytes())
    require(200 in [reader.result() for reader in readers], "no page came")
    expect(peak - before <= 256, "growth of 256 MiB at most", peak - before)


def test_a_node_gives_freed_memory_back_at_once_unless_it_is_told_otherwise(site):
    """On a busy machine the pages above come too slowly to show that."""
    service = site.service(names=ONE)

    def delays():
        settings = Path(f"/proc/{service.processes['replica1'].pid}/environ").read_bytes()
        return [it for it in settings.split(b"\0") if it.startswith(b"MIMALLOC_PURGE_DELAY=")]

    assert delays() == [b"MIMALLOC_PURGE_DELAY=0"]
    service.stop()
    service.environments["replica1"] = {"MIMALLOC_PURGE_DELAY": "1000"}
    service.start()
    assert service.opens(LONG) and delays() == [b"MIMALLOC_PURGE_DELAY=1000"]


def test_a_node_that_cannot_start_itself_again_outlasts_a_broken_pipe(site):
    preload(site, "no_exec", NO_EXEC)
    service = site.service(names=ONE)
    require("freed memory is kept" in service.log("replica1"), "it did start itself again")
    # As a write to a caller that has hung up does.
    service.signal(signal.SIGPIPE, "replica1")
    service.stop()
    status = service.processes["replica1"].returncode
    expect(status == 0, "a clean stop", status)
