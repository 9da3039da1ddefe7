"""Pages in the making stay within the memory that a node's requests and replies may hold."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from pathlib import Path

from rigs.reads import ONE, is_indexed, open_accounts, payment, post
from rigs.service import LONG, expect, require

BANKS = [f"bank{number}" for number in range(14)]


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
