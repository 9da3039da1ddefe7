"""The OpenAPI description and the dashboard, against what a running cluster answers."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from openapi_schema_validator import OAS31Validator, oas31_format_checker
from openapi_spec_validator import validate

from kedge import Payment
from kedge.transport import segment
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
        "payments": [Payment(PAYER, to, 1, "EUR").to_json() for to in (PAYEE, "new", "x")],
    },
}


@pytest.fixture(scope="module")
def description(program):
    return json.loads(subprocess.check_output([program, "openapi"]))


def matches(description, schema, value):
    whole = {**schema, "components": description["components"]}
    OAS31Validator(whole, format_checker=oas31_format_checker).validate(value)


def exchange(cluster, caller, path, body):
    """The status, the content type and the body, as plain curl gets them."""
    keys = ["--cert", cluster.home / f"{caller}.pem", "--key", cluster.home / f"{caller}.key"]
    data = [] if body is None else ["-d", json.dumps(body)]
    ending = ["-w", "\n%{http_code} %{content_type}", "--retry", "30"]
    command = ["curl", "-sS", "--cacert", cluster.identity, *keys, *data, *ending]
    reply, _, last = subprocess.check_output([*command, cluster.urls()[0] + path]).rpartition(b"\n")
    status, content_type = last.decode().split(maxsplit=1)
    return status, content_type.split(";")[0], reply


def test_the_description_is_valid_openapi(description):
    validate(description)


def test_every_real_reply_is_as_described(cluster, description):
    cluster.do("recover")
    with cluster.client("banks/bank01") as bank:
        (paid,) = bank.channel("first").pay([Payment(PAYER, PAYEE, 1, "EUR")])
        identity = bank.status()["fingerprint"]
    values = {"id": segment(PAYER), "channel": "gw", "seqno": paid.seqno, "epoch": 1}
    values["from"] = identity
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
        for caller, more in [("operator", ""), ("banks/bank01", ""), ("operator", "&unknown=1")]:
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
    assert kinds >= {"genesis", "change", "account", "account_change", "payment", "endorsement"}


def test_the_dashboard_and_the_alerts_use_only_metrics_that_exist(cluster):
    cluster.curl("/v1/status")
    served = set(re.findall(r"^kedge_\w+", cluster.curl("/metrics").decode(), re.MULTILINE))
    assert json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
    for name in ("dashboard.json", "alerts.yml"):
        assert set(re.findall(r"kedge_\w+", (DEPLOY / name).read_text())) <= served, name
