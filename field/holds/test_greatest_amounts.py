"""Every balance that a reader can ask for is true, even between the members of a group."""

from rigs.holds import add_payee, answer, pay, statuses
from rigs.service import expect

MOST = 2**63 - 1


def test_a_cycle_settles_only_if_each_running_balance_fits(site):
    service = add_payee(site.service(names=["replica1"]), 0)

    def cycle(name, *ways):
        terms = {"amount": MOST, "currency": "EUR"}
        legs = ({"id": f"{name}{n}", "from": it[0], "to": it[1]} for n, it in enumerate(ways))
        return pay(service, [leg | terms for leg in legs], atomic=True)

    results = cycle("wide", "AB", "AB", "BA", "BA") + cycle("narrow", "AB", "BA", "AB", "BA")
    balance, balances = 0, []
    for result, sign in zip(results, [1, 1, -1, -1, 1, -1, 1, -1], strict=True):
        if result["status"] == "settled":
            balances.append(balance := balance + sign * MOST)
            read = answer(service, f"/v1/accounts/B?as_of={result['seqno']}")["balance"]
            expect(read == balance, f"a balance of {balance}", read)
    assert statuses(results) == ["overflow"] + ["group_failed"] * 3 + ["settled"] * 4
    assert [it["balance"] for it in service.as_bank("statement", "B").json["movements"]] == balances
