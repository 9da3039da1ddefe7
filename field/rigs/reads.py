"""A history to read, and its readers."""

import time

from rigs.service import LONG, expect, require, sealed_ends, within

ONE = ["replica1"]


def post(service, payments, caller="banks/bank"):
    service.requests += 1
    request = {"channel": f"c{service.requests % 1000}", "sequence": 1, "payments": payments}
    status, reply = service.ask("/v1/payments", request, caller, LONG)
    require(status == 200, reply)
    return reply["results"][-1]["seqno"]


def payment(payer, payee, reference=""):
    return {"from": payer, "to": payee, "amount": 1, "currency": "EUR", "reference": reference}


def holders(service):
    """The nodes that keep the history."""
    return [name for name in service.names if service.role(name) != "mirror"]


def pay_until_saved(service, seqno):
    """Until each node has a snapshot beyond it. A quiet ledger may skip one."""

    def is_saved():
        service.pay(1000)
        return min(map(service.snapshot_seqno, holders(service))) > seqno

    require(within(LONG, is_saved), "no later snapshot")


def lose_segment_of(service, seqno):
    """From every disk. Gives what each of those files held."""
    lost = {}
    for data in map(service.data, holders(service)):
        # A leaf of evidence or time may share a request's block, and so end its segment.
        end = min(it for it in sealed_ends(data) if it >= seqno)
        segment = next(data.glob(f"ledger/*-{end:020}-*.segment"))
        lost[segment] = segment.read_bytes()
        segment.unlink()
    return lost


def open_accounts(service, bank, *ids):
    terms = {"bank": bank, "currency": "EUR", "credit_limit": 10**9}
    accounts = {"accounts": [{"id": one, **terms} for one in ids]}
    require(service.ask("/v1/accounts", accounts, "operator", LONG)[0] == 200, "no accounts")


def with_another_bank(site):
    service = site.service(names=ONE, snapshot_every=200_000)
    key = service.new_key("other")
    added = {"changes": [{"add_bank": {"name": "other", "key": key}}]}
    require(service.ask("/v1/directory", added, "operator", LONG)[0] == 200, "no bank")
    open_accounts(service, "other", "C", "D")
    return service


def is_indexed(service):
    return within(LONG, lambda: service.status("replica1").get("index_complete"))


def expect_a_feed_to_sleep(site, service, query, unreadable):
    """The other bank's feed sleeps through that payment, and wakes for its own."""

    def reads():
        node = service.connect("replica1", "other", LONG)
        node.request("GET", "/metrics")
        lines = node.getresponse().read().decode().splitlines()
        return next(int(it.split()[1]) for it in lines if it.startswith("kedge_history_reads_t"))

    feed = service.connect("replica1", "other", LONG)
    site.callback(feed.close)
    feed.request("GET", f"/v1/transactions?{query}&wait=60")
    require(within(LONG, reads), "the feed did not begin")
    for _ in range(20):
        post(service, [unreadable])
        time.sleep(0.05)
    expect(reads() <= 4, "only the reads with which a feed begins", reads())
    post(service, [payment("C", "D", "deal")], "other")
    expect(b'"deal"' in feed.getresponse().read(), "the bank's own payment", "none")
