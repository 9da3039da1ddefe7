"""A request whose head is more than the HTTP libraries read."""

import pytest
from rig import LONG, expect, known_issue


@known_issue("a request whose head is far too large gets a 431 with no error body")
@pytest.mark.parametrize(("count", "length"), [(1, 140_000), (101, 1)], ids=["long", "many"])
def test_a_head_of_any_size_gets_an_error_body(site, count, length):
    node = site.service(names=["replica1"]).connect("replica1", timeout=LONG)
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
