"""A request is judged by the role that its key has where the ledger orders it."""

import json
import threading
from contextlib import closing, suppress
from http.client import HTTPException

from rigs.keys import change
from rigs.service import LONG, expect, require


def hold_back(service, caller, path, body):
    """Sends a request's head, and gives the function that sends its body."""
    node, data = service.connect("replica2", caller, LONG), json.dumps(body).encode()
    node.request("GET", "/v1/accounts/A")
    require(node.getresponse().read(), "the key does not work")
    node.putrequest("POST", path)
    node.putheader("Content-Length", len(data))
    node.putheader("Expect", "100-continue")
    node.endheaders()
    require(b" 100 " in node.sock.recv(4096), "the head was not admitted")

    def finish():
        with closing(node), suppress(OSError, HTTPException):
            node.send(data)
            node.getresponse()

    return finish


def test_a_key_that_is_listed_in_another_role_finishes_nothing_in_its_old_one(site):
    service = site.service()
    gateway, deputy, intruder = map(service.new_key, ("gateway", "deputy", "intruder"))
    change(
        service, {"add_bank": {"name": "bank", "key": gateway}}, {"add_operator": {"key": deputy}}
    )
    require(service.ask("/v1/accounts/A", caller="deputy", seconds=LONG)[0] == 200, "not listed")
    payment = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    account = {"id": "C", "bank": "bank", "currency": "EUR"}
    held = [
        hold_back(service, *request)
        for request in [
            ("gateway", "/v1/payments", {"channel": "c", "sequence": 1, "payments": [payment]}),
            ("deputy", "/v1/directory", {"changes": [{"add_operator": {"key": intruder}}]}),
            ("deputy", "/v1/account-changes", {"changes": [{"id": "B", "frozen": True}]}),
            ("deputy", "/v1/accounts", {"accounts": [account]}),
        ]
    ]
    change(
        service,
        {"revoke_key": {"key": gateway}},
        {"revoke_key": {"key": deputy}},
        {"add_bank": {"name": "other", "key": gateway}},
        {"add_auditor": {"key": deputy}},
    )
    end = service.ask("/v1/accounts/A", seconds=LONG)[1]["as_of"]
    for finish in held:
        finish()
    later = service.ask(f"/v1/transactions?from={end + 1}", caller="operator", seconds=LONG)[1]
    expect(not later["transactions"], "nothing more in the ledger", later["transactions"])


def test_an_operator_cannot_list_its_key_again_in_the_block_that_revokes_it(site):
    service = site.service()
    leader = service.leader()
    for attempt in range(10):
        name, over = f"deputy{attempt}", threading.Event()
        addition = {"add_operator": {"key": (key := service.new_key(name))}}
        change(service, addition)
        is_running = threading.Barrier(9)

        def insist(name=name, over=over, addition=addition, is_running=is_running):
            with closing(service.connect(leader, name, LONG)) as node:
                node.connect()
                is_running.wait(LONG)
                with suppress(OSError, HTTPException):
                    while not over.is_set():
                        node.request("POST", "/v1/directory", json.dumps({"changes": [addition]}))
                        node.getresponse().read()

        loops = [threading.Thread(target=insist) for _ in range(8)]
        for loop in loops:
            loop.start()
        try:
            is_running.wait(LONG)
            change(service, {"revoke_key": {"key": key}})
        finally:
            over.set()
            for loop in loops:
                loop.join()
        listed = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["operator"]
        expect(key not in listed, "the revoked key to stay out", "it listed itself again")
