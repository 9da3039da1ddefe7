"""Reads of history: what they give away, hold up, cost, and can do without."""

import json

import pytest

from rigs.reads import (
    ONE,
    expect_a_feed_to_sleep,
    is_indexed,
    lose_segment_of,
    open_accounts,
    pay_until_saved,
    payment,
    post,
    with_another_bank,
)
from rigs.service import LONG, expect, require, sealed_ends, within


def test_a_page_is_as_long_whether_or_not_others_used_its_reference(site):
    service = with_another_bank(site)
    post(service, [payment("A", "B", "used")] + [payment("A", "B")] * 2000)
    own = [payment("C", "D", "used"), payment("C", "D", "unused")] + [payment("C", "D")] * 1022
    for _ in range(15):
        post(service, own * 8, "other")
    require(is_indexed(service), "no index")

    def length(reference):
        page = service.ask(f"/v1/transactions?reference={reference}", caller="other")[1]
        return len(page["transactions"])

    # A page may also end for want of time, which the longest of many does not.
    longest = within(LONG, lambda: length("used") == 120 and length("unused") == 120)
    expect(longest, "two whole pages", (length("used"), length("unused")))


def test_a_feed_is_not_woken_by_payments_that_its_bank_cannot_read(site):
    service = with_another_bank(site)
    expect_a_feed_to_sleep(site, service, "reference=deal", payment("A", "B", "deal"))


def test_a_page_is_bounded_by_its_bytes(site):
    service = site.service(names=ONE)
    service.pay(5000, "r" * 1024)
    for query in "limit=10000", "limit=10000&account=B":
        lengths, start = [], 1
        while start:
            page = service.ask(f"/v1/transactions?{query}&from={start}", seconds=LONG)[1]
            lengths, start = [*lengths, len(page["transactions"])], page["next"]
        expect(sum(lengths) == 5000 and max(lengths) <= 2048, "pages of 2 MiB", lengths)


@pytest.mark.parametrize("name", ["replica1", "mirror1"])
def test_a_page_of_text_that_json_escapes_is_bounded_too(site, name):
    service = site.service(names=[*ONE, "mirror1"])
    service.pay(3000, "\x01" * 1024)
    lengths, seqnos, start = [], [], 1
    while start:
        path = f"/v1/transactions?limit=10000&from={start}"
        page = within(LONG, lambda path=path: (it := service.call(name, path))[0] == 200 and it[1])
        lengths, start = [*lengths, len(page["transactions"])], page["next"]
        seqnos += [transaction["seqno"] for transaction in page["transactions"]]
    expect(len(set(seqnos)) == len(seqnos) == 3000, "each payment once", len(seqnos))
    expect(max(lengths) * 6 * 1024 < 5 << 20, "pages of about 4 MiB", lengths)


def on_a_small_disk(site, **settings):
    (archive := site.dir / "archive").mkdir()
    return site.service(names=ONE, archive=archive, disk_budget="150kB", **settings)


def pay_until_dropped(service, seqno):
    def is_dropped():
        service.pay(1000, "x" * 100)
        return all(min(sealed_ends(service.data(it)), default=0) > seqno for it in service.names)

    require(within(LONG, is_dropped), "the old segments were not dropped")


@pytest.mark.parametrize("lost_from", ["the disks", "the archive"])
def test_a_lost_segment_hides_nothing_before_it(site, lost_from):
    has_budget = lost_from == "the archive"
    service = on_a_small_disk(site) if has_budget else site.service(names=ONE)
    holder = site.dir / "archive" if has_budget else service.data("replica1")
    service.pay(500)
    mark = service.seqno
    open_accounts(service, "bank", "C", "D")
    post(service, [payment("C", "D")] * 1000)
    until = service.ask(f"/v1/transactions/{mark + 3}")[1]["time"]
    post(service, [payment("C", "D")] * 1000)
    lost = post(service, [payment("A", "B")] * 1000)
    for _ in range(3):
        post(service, [payment("C", "D")] * 1000)
    require(within(LONG, lambda: max(sealed_ends(holder), default=0) > lost + 2000), "open")
    pay_until_saved(service, lost)
    if has_budget:
        pay_until_dropped(service, lost)
    service.stop()
    for folder in [holder] if has_budget else map(service.data, service.names):
        next(folder.glob(f"ledger/*-{lost:020}-*")).unlink()
    service.start()
    status, page = service.ask(f"/v1/transactions?limit=10000&until={until}", seconds=30)
    expect(status == 200 and len(page["transactions"]) == 500, "500 payments", status)
    status, account = service.ask(f"/v1/accounts/B?as_of={mark}", seconds=30)
    expect(account.get("balance") == 500, "a balance of 500", account)


def test_an_account_exists_with_its_first_limit_and_with_todays(site):
    service = site.service(names=ONE)
    change = {"changes": [{"id": "A", "credit_limit": 7}]}
    require(service.ask("/v1/account-changes", change, "operator", LONG)[0] == 200, "no change")
    terms = {"id": "A", "bank": "bank", "currency": "EUR"}
    accounts = {"accounts": [terms | {"credit_limit": limit} for limit in (10**9, 7, 8)]}
    results = service.ask("/v1/accounts", accounts, "operator", LONG)[1]["results"]
    got = [result["status"] for result in results]
    expect(got == ["exists", "exists", "rejected"], "two that exist", got)


def pay_in_bulk(site, service, part):
    """Pays `part` 6,400 times."""
    payments, node = json.dumps(part * 16), service.connect("replica1", timeout=LONG)
    site.callback(node.close)
    sequence = 1
    while sequence <= 400:
        body = f'{{"channel": "bulk", "sequence": {sequence}, "payments": {payments}}}'
        node.request("POST", "/v1/payments", body)
        reply = node.getresponse()
        require(reply.read() and reply.status in (200, 503, 504), reply.status)
        sequence += reply.status == 200


def test_an_account_that_is_often_named_and_never_moves_has_a_past(site):
    """Each of 6,400 mentions is a read of its own, which is more than any search may make."""
    service = site.service(names=ONE, snapshot_every=200_000)
    open_accounts(service, "bank", "T", "F")
    mark = post(service, [payment("A", "T"), payment("A", "F")])
    freeze = {"changes": [{"id": "F", "frozen": True}]}
    require(service.ask("/v1/account-changes", freeze, "operator", LONG)[0] == 200, "not frozen")
    part = [payment("A", "T"), payment("T", "B"), payment("A", "F")] + [payment("A", "B")] * 509
    pay_in_bulk(site, service, part)
    require(is_indexed(service), "no index")
    for name in "TF":
        account = service.ask(f"/v1/accounts/{name}?as_of={mark}", seconds=LONG)[1]
        expect(account.get("balance") == 1, "a balance of 1", account)


def test_a_frozen_account_has_a_past_under_a_disk_budget(site):
    """Where the index has been dropped too, each mention costs a read of far more than itself."""
    service = on_a_small_disk(site, snapshot_every=50_000)
    open_accounts(service, "bank", "F")
    mark = post(service, [payment("A", "F")])
    freeze = {"changes": [{"id": "F", "frozen": True}]}
    require(service.ask("/v1/account-changes", freeze, "operator", LONG)[0] == 200, "not frozen")
    pay_in_bulk(site, service, [payment("A", "F")] + [payment("A", "B")] * 511)
    pay_until_dropped(service, 3_000_000)
    account = service.ask(f"/v1/accounts/F?as_of={mark}", seconds=LONG)[1]
    expect(account.get("balance") == 1, "a balance of 1", account)


def test_a_cursor_at_the_end_of_a_lost_segment_reads_on(site):
    service = site.service(names=ONE)
    _, lost, _, _ = (post(service, [payment("A", "B")] * 1000) for _ in range(4))
    data = service.data("replica1")
    pay_until_saved(service, lost)
    require(within(LONG, lambda: lost in sealed_ends(data)), "no segment ends there")
    cursor = service.ask(f"/v1/transactions?from={lost}&limit=1", seconds=LONG)[1]["cursor"]
    service.stop()
    lose_segment_of(service, lost)
    service.start()

    by_seqno = service.ask(f"/v1/transactions?limit=5&from={lost + 1}", seconds=20)
    expect(by_seqno[0] == 200, "a page by seqno", by_seqno)
    status, reply = service.ask(f"/v1/transactions?limit=5&cursor={cursor}", seconds=5)
    expect(reply.get("transactions") == by_seqno[1]["transactions"], "that page", (status, reply))
