"""Rules of keys and privacy that other tests show on one path, on the paths beside it."""

from rigs.keys import change
from rigs.outages import leader_first
from rigs.reads import expect_a_feed_to_sleep, is_indexed, payment, post, with_another_bank
from rigs.service import LONG, expect, require, within


def test_a_follower_that_has_missed_a_change_of_role_forwards_nothing_in_the_old_one(isolated_site):
    service = isolated_site.service()
    gateway = service.new_key("gateway")
    change(service, {"add_bank": {"name": "bank", "key": gateway}})
    leader, follower, _ = service.names = leader_first(service)

    def pay(sequence):
        request = {"channel": "c", "sequence": sequence, "payments": [payment("A", "B")]}
        return service.call(follower, "/v1/payments", request, "gateway")[0]

    require(within(LONG, lambda: pay(1) == 200), "the key does not work")
    isolated_site.network.block(service.ports_of(follower), callers=service.ports_of(leader))
    relisted = {"add_bank": {"name": "other", "key": gateway}}
    change(service, {"revoke_key": {"key": gateway}}, relisted)
    pay(2)
    isolated_site.network.heal()
    balance = service.ask("/v1/accounts/B", seconds=LONG)[1]["balance"]
    expect(balance == 1, "only the payment from before the change", balance)


def test_a_page_is_as_long_whether_or_not_others_rejected_payments_name_its_account(site):
    service = with_another_bank(site)
    terms = {"bank": "other", "currency": "EUR", "credit_limit": 10**9}
    accounts = {"accounts": [{"id": one, **terms} for one in ("named", "unnamed")]}
    require(service.ask("/v1/accounts", accounts, "operator", LONG)[0] == 200, "no accounts")
    for _ in range(5):
        post(service, ([payment("named", "B")] + [payment("A", "B")] * 1023) * 8)
    own = [payment("named", "D"), payment("unnamed", "D")] + [payment("C", "D")] * 1022
    for _ in range(15):
        post(service, own * 8, "other")
    require(is_indexed(service), "no index")

    def length(account):
        page = service.ask(f"/v1/transactions?account={account}", caller="other")[1]
        return sum(it["kind"] == "payment" for it in page["transactions"])

    # A page may also end for want of time, which the longest of many does not.
    longest = within(LONG, lambda: length("named") == 120 and length("unnamed") == 120)
    expect(longest, "two whole pages", (length("named"), length("unnamed")))


def test_a_feed_is_not_woken_by_others_rejected_payments_that_name_its_account(site):
    service = with_another_bank(site)
    query = f"account=C&from={post(service, [payment('A', 'B')]) + 1}"
    expect_a_feed_to_sleep(site, service, query, payment("C", "B"))
