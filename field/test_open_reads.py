"""Reads that are still answered wrongly, or not at all."""

import json
import shutil
import subprocess
import sys

import pytest
from bank_programs import Desk, roll_back
from rig import LONG, THREE, expect, known_issue, require, sealed_ends, within
from test_client_doubts import lying, stolen
from test_cursors_after_a_rollback import page
from test_history_reads import ONE, payment, post

BARE_READER = """
import json, sys
sys.modules["cryptography"] = None
from kedge import Client, KedgeError
try:
    with Client(**json.loads(sys.argv[1])) as bank:
        print(bank.account("B").balance)
except KedgeError as error:
    print(repr(error))
"""


@known_issue("a request whose head is far too large gets a 431 with no error body")
@pytest.mark.parametrize(("count", "length"), [(1, 140_000), (101, 1)], ids=["long", "many"])
def test_a_head_of_any_size_gets_an_error_body(site, count, length):
    node = site.service(names=ONE).connect("replica1", timeout=LONG)
    site.callback(node.close)
    headers = {f"Note-{number}": "x" * length for number in range(count)}
    try:
        node.request("GET", "/v1/accounts/B", headers=headers)
        reply = node.getresponse()
        got = reply.status, reply.read()
    except OSError as error:
        # A node that hangs up with part of the head unread resets the connection.
        got = error, b""
    expect(got[0] == 200 or b'"too_large"' in got[1], "an answer, or the code too_large", got)


@known_issue("the Python client without its dependencies believes a revoked mirror")
def test_python_without_its_dependencies_does_not_believe_a_revoked_mirror(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, files = Desk(service, site.dir / "desk", THREE), stolen(service, "mirror1", site.dir)
    forged = service.ask("/v1/accounts/B", seconds=LONG)[1] | {"balance": 777}
    status = within(LONG, lambda: service.status("mirror1"))
    service.operate("mirror", "revoke", "mirror1")
    service.kill()

    with lying(*files, lambda _, path: (200, forged if "/accounts/" in path else status)) as url:
        settings = json.dumps(desk.settings(urls=[url], patience=5), default=str)
        read = subprocess.check_output([sys.executable, "-c", BARE_READER, settings], text=True)
    expect(read.strip() != "777", "no balance", f"the thief's {read}")


@known_issue("a replica that is not open gives its status to a key revoked while it was down")
def test_a_closed_replica_refuses_a_key_that_was_revoked_while_it_was_down(site):
    service = site.service()
    service.operate("key", "add", "--auditor", service.new_key("former"))
    service.pay(1)
    require(service.opens(LONG), "the replicas are not level")
    service.kill("replica1")
    service.pay(1)
    service.operate("key", "revoke", service.office / "former.pem")
    service.kill()
    service.start("replica1")

    within(10, lambda: service.status("replica1").get("epoch") is not None)
    status, reply = service.call("replica1", "/v1/status", caller="former")
    expect(status != 200, "a refusal", reply)


@known_issue("a cursor at the last seqno of a lost segment gets a 503 for good")
def test_a_cursor_at_the_end_of_a_lost_segment_reads_on(site):
    service = site.service(names=ONE)
    _, lost, _, _ = (post(service, [payment("A", "B")] * 1000) for _ in range(4))
    data = service.data("replica1")

    def starts_without_it():
        saved = service.status("replica1").get("snapshot_seqno") or 0
        return saved > lost and lost in sealed_ends(data)

    require(within(LONG, starts_without_it), "no later snapshot")
    cursor = service.ask(f"/v1/transactions?from={lost}&limit=1", seconds=LONG)[1]["cursor"]
    service.stop()
    next(data.glob(f"ledger/*-{lost:020}-*")).unlink()
    service.start()

    by_seqno = service.ask(f"/v1/transactions?limit=5&from={lost + 1}", seconds=20)
    expect(by_seqno[0] == 200, "a page by seqno", by_seqno)
    status, reply = service.ask(f"/v1/transactions?limit=5&cursor={cursor}", seconds=5)
    expect(reply.get("transactions") == by_seqno[1]["transactions"], "that page", (status, reply))


@known_issue("after a rollback and a recovery, a cursor is told of a loss that begins too late")
def test_a_recovery_does_not_hide_an_earlier_rollback_from_a_cursor(site):
    service = site.service()
    service.pay(10)
    require(service.opens(LONG), "the replicas are not level")
    service.stop()
    for name in service.names:
        shutil.copytree(service.data(name), site.dir / "images" / name)
    service.start()
    service.pay(100, "lost")
    first_lost, cursor = service.seqno - 99, page(service)[1]["cursor"]
    roll_back(service, site.dir / "images")
    service.pay(50, "new")
    require(service.opens(LONG), "the replicas are not level")
    require((recovery := service.recover_as_advised()).ok, recovery)

    error = page(service, cursor)[1].get("error", {})
    is_early_enough = error.get("code") == "history_lost" and error["after"] < first_lost
    is_told = is_early_enough or error.get("code") == "history_diverged"
    expect(is_told, f"`history_diverged`, or a loss from seqno {first_lost}", error)
