"""The OpenAPI description and the dashboard, against what a running cluster answers."""

import importlib
import inspect
import json
import re
import ssl
import subprocess
import sys
from pathlib import Path

import pytest
from openapi_schema_validator import OAS31Validator, oas31_format_checker
from openapi_spec_validator import validate

from kedge import Hold, Payment
from kedge.transport import segment
from kedge.verifier import Anchor, verify_receipt
from real_cluster import PAYEE, PAYER

DEPLOY = Path(__file__).parents[2] / "deploy"
KEY = "ab" * 32
BODIES = {
    "/v1/accounts": {
        "accounts": [
            {"id": "new", "bank": bank, "currency": "EUR"} for bank in ("bank01", "bank01", "none")
        ]
    },
    "/v1/account-changes": {
        "changes": [{"id": name, "frozen": True} for name in ("new", "new", "x")]
    },
    "/v1/directory": {"changes": [{"add_auditor": {"key": KEY}}, {"revoke_key": {"key": KEY}}]},
    "/v1/payments": {
        "channel": "gw",
        "sequence": 1,
        "payments": [
            *(Payment(PAYER, to, 1, "EUR").to_json() for to in (PAYEE, "new", "x")),
            Payment(
                PAYER, PAYEE, 1, "EUR", "", "hold", Hold(86_400_000, "bank01"), attachment=b"x"
            ).to_json(),
        ],
    },
    "/v1/decisions": {"decisions": [{"bank": "bank01", "id": "hold", "confirm": False}]},
    "/v1/payments/lookup": {"ids": ["paid", "unused"]},
    "/v1/payments/search": {"payments": [Payment(PAYER, PAYEE, 1, "EUR").to_json()]},
}


@pytest.fixture(scope="module")
def description(program):
    return json.loads(subprocess.check_output([program, "openapi"]))


def matches(description, schema, value):
    whole = {**schema, "components": description["components"]}
    OAS31Validator(whole, format_checker=oas31_format_checker).validate(value)


def bank_for(route):
    """The bank that stops itself is not the one that pays."""
    return "banks/bank02" if route == "/v1/controls/stop" else "banks/bank01"


def exchange(cluster, caller, path, body):
    """The status, the content type and the body, as plain curl gets them."""
    keys = ["--cert", cluster.home / f"{caller}.pem", "--key", cluster.home / f"{caller}.key"]
    data = [] if body is None else ["-d", json.dumps(body)]
    ending = ["-w", "\n%{http_code} %{content_type}", "--retry", "30"]
    command = ["curl", "-sS", "--cacert", cluster.identity, *keys, *data, *ending]
    reply, _, last = subprocess.check_output([*command, cluster.urls()[0] + path]).rpartition(b"\n")
    status, content_type = last.decode().split(maxsplit=1)
    return status, content_type.split(";")[0], reply


def close_day(program, cluster):
    command = [program, "--json", "day", "close", "--dir", cluster.home]
    return json.loads(subprocess.check_output(command))["closed"]


def test_the_description_is_valid_openapi(description):
    validate(description)


def test_every_real_reply_is_as_described(program, cluster, description):
    cluster.do("recover")
    with cluster.client("banks/bank01") as bank:
        (paid,) = bank.channel("first").pay([Payment(PAYER, PAYEE, 1, "EUR")])
        identity = bank.status()["fingerprint"]
    values = {"id": segment(PAYER), "channel": "gw", "seqno": paid.seqno, "epoch": 1}
    values["from"] = values["key"] = identity
    values["date"] = close_day(program, cluster)
    operations = [
        (method, route, operation)
        for route, methods in description["paths"].items()
        for method, operation in methods.items()
    ]
    # The writes come first, so that the reads have every kind of transaction to show.
    operations.sort(key=lambda each: (each[0] == "get", each[1] != "/v1/accounts"))
    kinds = set()
    for method, route, operation in operations:
        needed = [each for each in operation.get("parameters", []) if each["required"]]
        query = "&".join(
            f"{each['name']}={{{each['name']}}}" for each in needed if each["in"] == "query"
        )
        body = BODIES.get(route, {}) if method == "post" else None
        if "requestBody" in operation:
            matches(
                description, operation["requestBody"]["content"]["application/json"]["schema"], body
            )
        statuses = set()
        for caller, more in [("operator", ""), (bank_for(route), ""), ("operator", "&unknown=1")]:
            path = f"{route}?{query}{more}".format(**values)
            status, content_type, reply = exchange(cluster, caller, path, body)
            statuses.add(status)
            described = operation["responses"].get(status, operation["responses"]["default"])
            assert content_type in described["content"], path
            if content_type == "application/json":
                value = json.loads(reply)
                matches(description, described["content"][content_type]["schema"], value)
                kinds |= {each["kind"] for each in value.get("transactions", [])}
        assert {"200", "400"} <= statuses, route
    assert kinds >= {
        "genesis",
        "change",
        "account",
        "account_change",
        "payment",
        "hold",
        "endorsement",
        "position",
        "day_closed",
    }


def test_a_generated_client_calls_every_endpoint(
    program, cluster, description, tmp_path, monkeypatch
):
    (tmp_path / "openapi.json").write_text(json.dumps(description))
    (tmp_path / "settings.json").write_text('{"post_hooks": []}')
    flags = "--path openapi.json --config settings.json --meta none --output-path generated"
    command = [sys.executable, "-m", "openapi_python_client", "generate", "--fail-on-warning"]
    subprocess.run([*command, *flags.split()], cwd=tmp_path, check=True)
    monkeypatch.syspath_prepend(tmp_path)
    cluster.do("recover")
    with cluster.client("banks/bank01") as bank:
        (paid,) = bank.channel("generated").pay([Payment(PAYER, PAYEE, 1, "EUR", "invoice 7")])
        assert [each["seqno"] for each in bank.transactions(reference="invoice 7")] == [paid.seqno]
        (named,) = bank.pay([Payment(PAYER, PAYEE, 2, "EUR", id="paid")])
    values = {"channel": "gw", "seqno": paid.seqno, "epoch": 1, "key": "0" * 64}
    values["date"] = close_day(program, cluster)
    ids = {
        "/v1/accounts/{id}": PAYER,
        "/v1/payments/{id}": "paid",
        "/v1/payments/{id}/cancel": "withdrawn",
    }

    def call(caller, route, operation):
        context = ssl.create_default_context(cafile=cluster.identity)
        context.load_cert_chain(cluster.home / f"{caller}.pem", cluster.home / f"{caller}.key")
        settings = {"verify_ssl": context, "httpx_args": {"trust_env": False}}
        module = f"generated.api.{operation['tags'][0]}.{operation['operationId']}"
        function = importlib.import_module(module).sync_detailed
        takes = inspect.signature(function).parameters
        given = {name: value for name, value in values.items() if name in takes}
        if "{id}" in route:
            given["id"] = ids[route]
        if "body" in takes:
            given["body"] = takes["body"].annotation.from_dict(BODIES[route])
        with importlib.import_module("generated").Client(cluster.urls()[0], **settings) as client:
            while (reply := function(client=client, **given)).status_code in (503, 504):
                pass
        assert reply.status_code == 200, (route, reply)
        return reply

    parsed = {}
    for route, methods in description["paths"].items():
        for method, operation in methods.items():
            is_banks = operation["tags"] == ["bank"] and route != "/v1/transactions"
            reply = call(bank_for(route) if is_banks else "operator", route, operation)
            parsed[method, route] = reply.parsed
            if "json" in reply.headers.get("content-type", ""):
                assert reply.parsed.to_dict().keys() == json.loads(reply.content).keys(), route
    payment = parsed["get", "/v1/transactions/{seqno}"]
    assert (payment.amount, payment.reference, payment.status) == (1, "invoice 7", "settled")
    assert parsed["get", "/v1/payments/{id}"].seqno == named.seqno
    found, unused = parsed["post", "/v1/payments/lookup"].payments
    assert (found.seqno, unused) == (named.seqno, None)
    assert "endorsement" in [each.kind for each in parsed["get", "/v1/transactions"].transactions]
    receipt = parsed["get", "/v1/transactions/{seqno}/receipt"].payload.read()
    anchor = Anchor.from_pem(cluster.identity.read_bytes())
    assert verify_receipt(anchor, receipt).seqno == paid.seqno


@pytest.fixture
def keepers_metrics(cluster):
    """The names of those that only a keeper, or its leader, gives."""
    with cluster.client("banks/bank01") as bank:
        bank.account(PAYER)
    pages = b"".join(cluster.curl("/metrics", node=n) for n in range(len(cluster.nodes())))
    return set(re.findall(r"^kedge_keeper\w+", pages.decode(), re.MULTILINE))


def test_the_dashboard_and_the_alerts_use_only_metrics_that_exist(cluster, keepers_metrics):
    cluster.curl("/v1/status")
    served = set(re.findall(r"^kedge_\w+", cluster.curl("/metrics").decode(), re.MULTILINE))
    served |= keepers_metrics
    assert json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
    for name in ("dashboard.json", "alerts.yml"):
        assert set(re.findall(r"kedge_\w+", (DEPLOY / name).read_text())) <= served, name
