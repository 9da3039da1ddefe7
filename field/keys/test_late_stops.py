"""A bank's order to stop itself arrives after the operators have let it pay again."""

from contextlib import closing

import pytest

from rigs.guarded import start
from rigs.holds import answer
from rigs.operators import change
from rigs.service import expect, known_issue, require

STOP = "/v1/controls/stop"


def signed_stop(service):
    with closing(service.connect(service.leader())) as node:
        return node.order(STOP, None)


def send(service, order):
    return service.ask(STOP, {"body": "ignored"}, headers=order)[0]


@known_issue("a bank's stop names no change that it follows")
@pytest.mark.parametrize("order", ["late", "replayed"])
def test_the_resume_stands(site, order):
    service = start(site)
    first = signed_stop(service)
    sent = first if order == "replayed" else signed_stop(service)
    require(send(service, sent) == 200, "the bank did not stop")
    change(service, "bank", "resume", "bank")
    # The service remembers the orders of so many changes.
    for limit in range(256 if order == "replayed" else 0):
        changes = {"changes": [{"id": "B", "credit_limit": limit}]}
        answer(service, "/v1/account-changes", changes)
    require(not answer(service, "/v1/controls", caller="bank")["stopped"], "it was not resumed")
    send(service, first)
    stopped = answer(service, "/v1/controls", caller="bank")["stopped"]
    expect(not stopped, "the bank to pay on", stopped)
