"""Limits that follow from what was once issued, signed or never received."""

import http.client
import json
import ssl
from contextlib import closing

from rigs.liars import lying, stolen
from rigs.mirrors import mirrored
from rigs.service import expect, require


def test_after_a_recovery_a_plain_https_caller_does_not_believe_a_revoked_mirror(site):
    service = mirrored(site)
    files = stolen(service, "mirror1", site.dir)
    service.operate("mirror", "revoke", "mirror1")
    require(service.recover().ok, "no recovery")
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
