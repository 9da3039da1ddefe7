"""A bank with nothing but curl and `kedge gateway`."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from rigs.holds import add_payee, decisions, hold, payment, statuses
from rigs.iso20022 import Gateway
from rigs.service import LONG, kedge


def curl(gateway, path, body=None, *flags):
    """The status, and the reply: as JSON, if that is its type."""
    words = ["curl", "-sS", "--noproxy", "*", "-w", "%{stderr}%{http_code} %{content_type}", *flags]
    if body is not None:
        words += ["--data-binary", body if isinstance(body, str) else json.dumps(body)]
    url = f"http://127.0.0.1:{gateway.port}{path}"
    done = subprocess.run([*words, url], capture_output=True, check=True)
    status, kind = done.stderr.decode().split()
    return int(status), json.loads(done.stdout) if kind == "application/json" else done.stdout


def ask(gateway, path, body=None):
    status, reply = curl(gateway, path, body)
    assert status == 200, reply
    return reply


def refusal(gateway, path, body=None, *flags):
    status, reply = curl(gateway, path, body, *flags)
    return status, reply["error"]["code"]


def pay(gateway, *payments, **more):
    return ask(gateway, "/v1/payments", {"payments": payments, **more})["results"]


def test_a_bank_pays_decides_cancels_and_reads_through_a_recovery(site):
    service = add_payee(site.service(), limit=1000)
    service.operate("policy", "--require-signatures", "all")
    payer, payee = (Gateway(site, service, bank, agents=None) for bank in ("bank", "other"))
    first = pay(payer, payment("rent", 100), hold("car", 20), hold("boat", 30))
    assert statuses(first) == ["settled", "held", "held"]
    page = ask(payee, "/v1/transactions?kinds=settled")
    assert [each["id"] for each in page["transactions"]] == ["rent"]
    (site.dir / "rent").write_bytes(ask(payee, f"/v1/transactions/{first[0]['seqno']}/receipt"))

    service.kill(*service.replicas)
    with ThreadPoolExecutor() as calls:
        waiting = [
            calls.submit(pay, payer, payment("bill", 7)),
            calls.submit(pay, payer, payment("wage", 5), channel="core", sequence=1),
            calls.submit(lambda: ask(payee, "/v1/decisions", decisions(["car"]))["results"]),
            calls.submit(lambda: [ask(payer, "/v1/payments/a%2Fb/cancel", "")]),
        ]
        service.start(*service.replicas)
        assert (recovered := service.recover()).ok, recovered
        told = [statuses(each.result(2 * LONG)) for each in waiting]
    assert told == [["settled"], ["settled"], ["settled"], ["cancelled"]]

    refused = ask(payee, "/v1/decisions", decisions(["boat"], confirm=False, atomic=True))
    assert statuses(refused["results"]) == ["released"]
    again = pay(payer, payment("rent", 100), payment("a/b", 1))
    assert (again[0]["seqno"], again[0]["repeated"]) == (first[0]["seqno"], True)
    assert statuses(again) == ["settled", "cancelled"]
    assert len(ask(payer, "/v1/recoveries")["recoveries"]) == 1
    assert ask(payer, "/v1/accounts/bank")["balance"] == -132
    assert ask(payer, "/v1/channels/core") == {"sequence": 1}
    found = ask(payer, "/v1/payments/lookup", {"ids": ["car", "never"]})["payments"]
    assert found == [ask(payer, "/v1/payments/car"), None]
    later = ask(payee, f"/v1/transactions?kinds=settled&wait=1&cursor={page['cursor']}")
    assert sorted(each["id"] for each in later["transactions"]) == ["bill", "car", "wage"]

    (site.dir / "chain").write_bytes(ask(payee, f"/v1/identity/chain?seqno={first[0]['seqno']}"))
    proof = "--identity", service.identity, "--chain", site.dir / "chain", site.dir / "rent"
    assert kedge("verify", *proof).json["transaction"]["id"] == "rent"
    closed = kedge("day", "close", "--dir", service.office, "--timeout", LONG).json["closed"]
    (site.dir / "day").write_text(json.dumps(ask(payer, f"/v1/days/{closed}/receipts")))
    proved = kedge("verify", "--identity", service.identity, site.dir / "day")
    assert proved.json["closing"] == ask(payer, f"/v1/days/{closed}")
    assert ask(payer, "/v1/controls/stop", "") == {"applied": 1}
    assert statuses(pay(payer, payment("late"))) == ["bank_stopped"]


def test_what_the_gateway_does_not_pass_on_pays_nothing(site):
    service = add_payee(site.service(), limit=1000)
    gateway = Gateway(site, service, "bank", agents=None)
    one = {"payments": [payment("one")]}
    for path, body, flags, expected in [
        ("/v1/payments", one, ["-H", "Origin: https://shop.example"], (403, "forbidden")),
        ("/v1/accounts/bank", None, ["-H", "Host: shop.example"], (403, "forbidden")),
        ("/v1/payments?atomic=true", one, [], (400, "bad_request")),
        ("/v1/payments", "{", [], (400, "bad_request")),
        ("/v1/payments", one | {"channel": "core"}, [], (400, "bad_request")),
        ("/v1/payments", {"payments": [payment("one", 0)]}, [], (400, "bad_request")),
        ("/v1/payments", one | {"channel": "c", "sequence": 9}, [], (409, "sequence_conflict")),
        ("/v1/accounts/other", None, [], (404, "not_found")),
        ("/v1/accounts?after=" + "x" * 9000, None, [], (400, "bad_request")),
        ("/v1/accounts", {"accounts": []}, [], (405, "method_not_allowed")),
        ("/v1/directory", {"changes": []}, [], (404, "not_found")),
    ]:
        assert refusal(gateway, path, body, *flags) == expected, path
    assert gateway.post("<Document/>")[0] == 404
    assert ask(gateway, "/v1/accounts/bank")["balance"] == 0
    assert ask(gateway, "/v1/health") == {}
    counted = 'kedge_gateway_request_seconds_count{route="/v1/payments",status="400"} 4\n'
    assert counted in gateway.fetch("/metrics")[1].decode()

    impatient = Gateway(site, service, "bank", agents=None, timeout=0)
    service.kill(*service.replicas)
    assert refusal(impatient, "/v1/payments", one) == (504, "outcome_unknown")
    assert refusal(impatient, "/v1/accounts/bank") == (503, "unavailable")
    assert refusal(gateway, "/v1/health") == (503, "unavailable")
