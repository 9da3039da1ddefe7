"""Limits that follow from what was once issued, signed or never received."""

import hashlib
import http.client
import json
import shutil
import ssl
from contextlib import closing

from operators import settle
from rig import LONG, THREE, expect, kedge, known_issue, release, require
from test_client_doubts import lying, stolen
from test_mirror_disasters import await_mirror, lose_replicas, mirrored, without_the_mirror


@known_issue("a plain HTTPS caller believes a revoked mirror's certificate")
def test_a_plain_https_caller_does_not_believe_a_revoked_mirror(site):
    service = mirrored(site)
    files = stolen(service, "mirror1", site.dir)
    service.operate("mirror", "revoke", "mirror1")
    context = ssl.create_default_context(cafile=service.identity)
    with lying(*files, lambda *_: (200, {"balance": 777})) as url:
        node = http.client.HTTPSConnection(url.removeprefix("https://"), context=context)
        with closing(node):
            try:
                node.request("GET", "/v1/accounts/B")
            except ssl.SSLCertVerificationError:
                return
            balance = json.load(node.getresponse())["balance"]
    expect(balance != 777, "no answer from the thief", balance)


@known_issue("a receipt confirms a guess at a neighbouring transaction of format 1")
def test_a_receipt_confirms_no_guess_at_a_neighbour_from_0_1_0(site):
    with release("0.1.0"):
        service = site.service()
        service.pay(9, "guessable")
        service.stop()
    service.start()
    require(service.opens(LONG), "not open")

    def receipt(seqno):
        with closing(service.connect("replica1", timeout=LONG)) as node:
            node.request("GET", f"/v1/transactions/{seqno}/receipt")
            require((reply := node.getresponse()).status == 200, "no receipt")
            return reply.read()

    own = (service.seqno - 4) | 1
    held, neighbour = receipt(own), receipt(own + 1)
    # The guess is the neighbour's leaf, which its own receipt has in the clear.
    start = neighbour.index((own + 1).to_bytes(8, "big") + b"\1")
    guesses = (hashlib.sha256(b"\0" + neighbour[start:end]) for end in range(start, len(neighbour)))
    expect(not any(guess.digest() in held for guess in guesses), "no hash of it", "its hash")


@known_issue("with every replica lost, what lies between a backup and a mirror's log is unreadable")
def test_what_lies_between_a_backup_and_a_mirrors_log_can_be_read(site):
    service = mirrored(site)
    service.pay(500)
    settle(service)
    backup, between = site.dir / "backup", service.seqno + 1500
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    without_the_mirror(service, 3000)
    service.pay(100)
    await_mirror(service)
    lose_replicas(service)
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*THREE)
    require((recovery := service.recover_as_advised()).names("history_incomplete"), recovery)
    require(service.ask("/v1/accounts/B", seconds=LONG)[0] == 200, "it did not open")
    status, reply = service.ask(f"/v1/transactions/{between}", seconds=5)
    expect(status == 200, "the payment", reply)
