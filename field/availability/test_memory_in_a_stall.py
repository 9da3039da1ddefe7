"""Too few keepers are up. Large requests are sent again after each 504, as the manual says."""

import json
import re
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from rigs.guarded import start
from rigs.keepers import payment
from rigs.service import KEEPERS, expect, known_issue

# Blocks that may be under way, and the MiB of one round of requests.
BLOCKS, MOST = 48, 120


def resident(service, name):
    status = Path(f"/proc/{service.processes[name].pid}/status").read_text()
    return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) >> 10


@known_issue("a request that was answered 504 stays queued, outside the limit", always=False)
def test_the_leader_does_not_keep_every_resend(site):
    service = start(site, snapshot_every=200_000)
    leader = service.leader()
    rows = [payment(f"large{it}")["payments"][0] for it in range(1400)]
    body = json.dumps({"payments": [it | {"attachment": secrets.token_hex(5332)} for it in rows]})
    with closing(service.connect(leader)) as node:
        order = node.order("/v1/payments", body)
    workers = [site.enter_context(closing(service.connect(leader))) for _ in range(2 * BLOCKS)]
    for worker in workers:
        worker.connect()
    service.kill(*KEEPERS[:2])
    # Each makes a block of its own, until the leader misses the keepers.
    for number, worker in enumerate(workers):
        worker.request("POST", "/v1/payments", json.dumps(payment(f"small{number}")))
        time.sleep(0.003)

    def send(_):
        with closing(service.connect(leader)) as node, suppress(OSError):
            node.request("POST", "/v1/payments", body, order)
            return node.getresponse().status

    sizes = []
    with ThreadPoolExecutor(8) as pool:
        for _ in range(3):
            list(pool.map(send, range(8)))
            sizes.append(resident(service, leader))
    expect(sizes[-1] - sizes[0] < MOST, f"it to grow by under {MOST} MiB", sizes)
