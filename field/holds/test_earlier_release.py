"""Nothing is written that a replica of release 0.4.0 could not read."""

from rigs.holds import CALLERS, add_payee, decide, decisions, hold, pay, statuses
from rigs.service import LONG, release, require, within

ROW = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
TURN = {"channel": "new", "sequence": 1}
NEW = [
    ("/v1/payments", {"payments": [hold("a")]}),
    ("/v1/payments", {**TURN, "payments": [ROW], "atomic": True}),
    ("/v1/payments", {**TURN, "payments": [{**ROW, "attachment": "AAAA"}]}),
    ("/v1/payments", {**TURN, "payments": [{**ROW, "not_after": "2000-01-01T00:00:00Z"}]}),
    ("/v1/payments", {**TURN, "payments": [{**ROW, "returns": {"bank": "other", "id": "a"}}]}),
    ("/v1/decisions", decisions(["a"])),
]


def test_holds_groups_and_returns_wait_for_the_last_replica(site):
    with release("0.4.0"):
        service = add_payee(site.service(), limit=10)

    def refuses(name, path, body):
        status, reply = service.call(name, path, body, CALLERS["bank"])
        return status == 503 and "format 4" in reply["error"]["message"]

    for name in service.names:
        service.stop(name)
        service.start(name)
        service.pay(1)
        require(service.opens(LONG), f"a replica lags after {name} was upgraded")
        for request in NEW if name != service.names[-1] else []:
            assert within(LONG, lambda it=(name, *request): refuses(*it)), request
    assert statuses(pay(service, [hold("a")]) + decide(service, ["a"])) == ["held", "settled"]
