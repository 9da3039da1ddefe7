"""Each reader types the commands of the manual's pages, and gets the output that they show.

The tests do only what the pages ask for in words, such as starting a machine.
"""

import json
import re
import shutil
import ssl
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPSConnection
from pathlib import Path
from unittest.mock import Mock

import pytest

from kedge import Client
from rigs.manual import ROOT, Reader, blocks, pages, python_in
from rigs.service import (
    ANSWER,
    KEEPERS,
    LONG,
    SAMPLE,
    expect,
    free_port,
    kedge,
    require,
    table,
    within,
)

SETUP, APPROVALS, RUNNING, DISASTER, CHANGES, ARCHIVE, LAST_RESORT = (
    f"docs/operator/{name}.md"
    for name in ("setup", "approvals", "running", "disaster", "changes", "archive", "last-resort")
)
PAYING, FILES, READING, HOLDS, ISO, FOLLOWING, RECONCILING = (
    f"docs/bank/{name}.md"
    for name in ("paying", "files", "reading", "holds", "iso20022", "following", "reconciling")
)
GATEWAY = "docs/bank/gateway.md"
HOSTING, AUDITING, HTTP = "docs/hosting-a-keeper.md", "docs/auditing.md", "docs/reference/http.md"
OPERATORS = [HOSTING, SETUP, APPROVALS, RUNNING, AUDITING, DISASTER, LAST_RESORT, RECONCILING]
BANKS = [PAYING, FILES, READING, HOLDS, GATEWAY, ISO, HTTP, FOLLOWING]
# They need no service but their own.
ALONE = ["README.md", "docs/maintainer/local.md", "docs/business-day.md"]
MACHINES = "Add, replace or remove machines"


@pytest.fixture
def reader(site):
    with Reader(site.dir) as reader:
        yield reader
        for cluster in site.dir.glob("*/cluster.json"):
            kedge("cluster", "down", "--dir", cluster.parent)


def test_every_page_with_commands_has_a_reader():
    with_commands = {str(page.relative_to(ROOT)) for page in pages() if blocks(page)}
    assert with_commands == {*OPERATORS, CHANGES, ARCHIVE, *BANKS, *ALONE}


def add_tables(reader, service, *names):
    service.names += names
    service.ports |= {name: free_port() for name in names}
    with (reader.dir / "cluster.toml").open("a") as file:
        file.writelines(table(service.role(name), name, service.ports[name]) for name in names)


def lose(service, *names):
    service.kill(*names)
    service.names = [name for name in service.names if name not in names]


def await_calm(service):
    """The pages ask for this before each change of machines."""

    def is_calm():
        verdict = kedge("status", "--dir", service.office).json.get("verdict", "")
        spares = sum(service.status(name).get("role") == "spare" for name in service.names)
        warm = f"{spares} of {spares} spares are warm" if spares else ""
        return "5 of 5 keepers work" in verdict and warm in verdict

    require(service.opens() and within(LONG, is_calm), "the service is not at its ease")


def expect_all_watched(service):
    """Each running node is a target under its role, and tells a stranger that it lives."""
    file = service.office.parent / "targets.json"
    roles = {name: service.role(name).replace("spare", "replica") for name in service.names}
    wanted = {f"127.0.0.1:{service.ports[name]}": role for name, role in roles.items()}

    def targets():
        groups = json.loads(file.read_text()) if file.exists() else []
        return {it: group["labels"]["role"] for group in groups for it in group["targets"]}

    def lives(target):
        with suppress(OSError):
            context = ssl.create_default_context(cafile=service.identity)
            with closing(HTTPSConnection(target, context=context, timeout=ANSWER)) as node:
                node.request("GET", "/v1/live")
                return node.getresponse().status == 200

    expect(within(LONG, lambda: targets() == wanted), wanted, targets())
    for target in wanted:
        expect(within(LONG, partial(lives, target)), f"{target} to be live", "no answer")


def set_up(site, reader, *edits):
    """The sample service, on loopback. On a busy machine it must not recover by itself."""
    service = site.machines(site.dir / "office", [*SAMPLE, *KEEPERS, "mirror1", "mirror2"])
    text = (ROOT / "deploy/cluster.toml").read_text()
    for name, port in service.ports.items():
        address = f'url = "https://127.0.0.1:{port}"\nlisten = "127.0.0.1:{port}"'
        text = re.sub(f'(name = "{name}"\n)url = .*', rf"\1{address}", text)
    (site.dir / "archive").mkdir()
    for setting, value in (("archive", f'"{site.dir}/archive"'), ("recover_after", '"1h"'), *edits):
        text = re.sub(f"(?m)^{setting} = .*", f"{setting} = {value}", text)
    (site.dir / "cluster.toml").write_text(text)
    reader.do(HOSTING)
    for name in KEEPERS[1:]:
        require(kedge("key", "new", site.dir / name).ok, "no key")
    reader.do(SETUP, "Make the keys")
    for name in KEEPERS:
        (site.dir / f"{name}.key").rename(service.node(name) / "node.key")
    service.start()
    await_calm(service)
    reader.do(SETUP, "Make a first payment")
    return service


def expect_one_operator_to_make_no_money(service):
    """He holds the monitoring key, and could collude with any bank but the central one."""
    for bank in "monitoring", "sudbank":
        terms = "--dir", service.office, "--bank", bank, "--currency", "EUR"
        opened = kedge("open-accounts", *terms, "--credit-limit", 1, f"{bank}-1")
        require(kedge("open-accounts", *terms, f"{bank}-2").ok, "no account")
        raised = kedge("change-accounts", *terms[:2], f"{bank}-2", "--credit-limit", 1)
        for done in opened, raised:
            expect(not done.ok and done.names("cap"), f"no credit for {bank}", done)


def test_an_operator_sets_up_a_service_and_survives_each_disaster(site, reader):
    service = set_up(site, reader)
    for file in (service.office / "operators").glob("operator?.*"):
        shutil.copy(file, site.dir)
    shutil.copy(service.identity, site.dir)
    for kind in ("pem", "key"):
        shutil.copy(service.office / f"banks/nordbank.{kind}", site.dir / f"bank.{kind}")
    reader.do(SETUP)
    reader.do(APPROVALS)
    expect_one_operator_to_make_no_money(service)

    reader.places = {
        "https://kedge1.example.com:7400": f"https://127.0.0.1:{service.ports['replica1']}",
        "/var/lib/kedge": service.node("replica1"),
        "/backup/kedge": site.dir / "backup",
        "service.pem --cert monitoring": "prometheus/service.pem --cert monitoring",
    }
    (site.dir / "prometheus").mkdir()
    monitored = Path(shutil.copy(service.identity, site.dir / "prometheus"))
    await_calm(service)
    for heading in ("Check the service", "Monitor it", "Back up", "Drill"):
        reader.do(RUNNING, heading)
    reader.do(AUDITING)
    await_calm(service)
    add_tables(reader, service, "spare4")
    reader.do(RUNNING, MACHINES, count=1)
    service.start()
    reader.do(RUNNING, MACHINES)
    await_calm(service)
    expect_all_watched(service)

    lose(service, *SAMPLE, "spare4")
    add_tables(reader, service, "spare5", "spare6", "spare7")
    reader.do(DISASTER, "Prepare clean machines")
    service.start()
    reader.do(DISASTER)
    is_followed = within(LONG, lambda: monitored.read_text() == service.identity.read_text())
    expect(is_followed, "Prometheus to have the new certificate", monitored.read_text())
    expect_all_watched(service)
    await_calm(service)

    lose(service, *KEEPERS)
    add_tables(reader, service, "keeper6", "keeper7", "keeper8")
    reader.do(LAST_RESORT, count=1)
    service.start()
    reader.do(LAST_RESORT)

    url = f"https://127.0.0.1:{service.ports['spare5']}"
    fingerprint = within(LONG, lambda: service.status("spare5").get("fingerprint"))
    reader.variables = {"URL": url, "FINGERPRINT": fingerprint}
    reader.do(RECONCILING)
    balance = kedge("balance", "--dir", service.office, "S1")
    expect(balance.json.get("balance") == 1250, "the first payment to have survived", balance)
    reader.expect_done(OPERATORS)


def test_an_operator_changes_keys_limits_and_the_archive(site, reader):
    """These pages leave the approvals out."""
    service = set_up(site, reader, ("operators_needed", 1), ("banks_follow", '"lossless"'))
    reader.places = {"/mnt/archive": site.dir / "archive"}
    reader.do(ARCHIVE)
    reader.do(CHANGES)
    account = kedge("balance", "--dir", service.office, "N1")
    expect(account.json.get("credit_limit") == 250_000, "the new limit", account)


def test_a_bank_pays_and_reads(site, reader):
    (site.dir / "examples").symlink_to(ROOT / "examples")
    reader.do(PAYING)
    trial = site.dir / "trial"
    for file in (trial / "service.pem", *trial.glob("banks/bank01.*")):
        shutil.copy(file, site.dir)
    paid = kedge("payment", "--dir", trial, "--as", "bank01", "invoice-8")
    url = json.loads((trial / "cluster.json").read_text())["nodes"][0]["url"]
    reader.variables = {"SEQNO": str(paid.json["seqno"]), "URL": url}
    reader.places = {f"127.0.0.1:{port}": f"127.0.0.1:{free_port()}" for port in (20021, 20022)}
    for page in BANKS[1:]:
        reader.do(page)
    urls = site.dir / "replicas.txt"
    expect(within(LONG, urls.exists) and url in urls.read_text(), "the replicas' URLs", "none")


def test_a_banks_program_pays_once_and_follows_its_feed(site, service, monkeypatch):
    monkeypatch.chdir(site.dir)
    shutil.copy(service.identity, site.dir)
    for kind in ("pem", "key"):
        shutil.copy(service.office / f"banks/bank.{kind}", f"bank01.{kind}")
    urls = [f"https://127.0.0.1:{port}" for port in service.ports_of(*service.replicas)]
    message = Mock(payer="A", payee="B", amount=5, uetr="delivered-twice")
    exec(python_in(PAYING), {"URLS": urls, "queue": [message, message]})
    first, second = (call.args[0] for call in message.acknowledge.call_args_list)
    assert (first.status, second.seqno, service.balance()) == ("settled", first.seqno, 5)

    books = Mock(**{"cursor.return_value": None, "record.side_effect": InterruptedError})
    client = Client(urls, identity="service.pem", certificate="bank01.pem", key="bank01.key")
    with client, pytest.raises(InterruptedError):
        exec(python_in(READING), {"bank": client, "books": books})
    assert [it["id"] for it in books.record.call_args.args[0]] == ["delivered-twice"]


@pytest.mark.parametrize("page", ALONE)
def test_a_trial_on_one_machine(reader, page):
    reader.do(page)
