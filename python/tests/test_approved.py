"""After an approved loss, the clients stop that were told of something lost, or cannot tell."""

import json
import os
import shutil
import signal
import socket
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

from kedge import Client, Halted, HistoryLost, NewAccount, Payment
from real_cluster import PAYEE, PAYER, Cluster, succeeds

ONE = [Payment(PAYER, PAYEE, 1, "EUR")]


@pytest.fixture
def cluster(program, tmp_path):
    cluster = Cluster(program, tmp_path / "cluster")
    flags = "--replicas 3 --banks 1 --operators 3 --operators-needed 2 --banks-follow approved"
    try:
        cluster.do("up", *flags.split(), "--credit-cap", "EUR=1000")
        with cluster.client("operator") as operator:
            operator.open_accounts([NewAccount(id, "bank01", "EUR", 99) for id in (PAYER, PAYEE)])
        yield cluster
    finally:
        cluster.do("down")


def held_by(cluster, name):
    held = cluster.home / name / "service.pem"
    if not held.exists():
        held.parent.mkdir()
        shutil.copy(cluster.identity, held)
    return held


def bank(cluster, name, urls=None, **more):
    keys = {
        "certificate": cluster.home / "banks/bank01.pem",
        "key": cluster.home / "banks/bank01.key",
    }
    return Client(urls or cluster.urls(), identity=held_by(cluster, name), **keys, **more)


def pay(cluster, name, **more):
    with bank(cluster, name, **more) as client:
        return client.channel(name).pay(ONE)[0]


def pay_and_crash(cluster, name, **more):
    if not (child := os.fork()):
        try:
            client = bank(cluster, name, **more)
            os._exit(not client.channel(name).pay(ONE)[0].settled)
        finally:
            os._exit(1)
    assert succeeds(child)


def pay_by_command(cluster, name):
    keys = cluster.home / "banks/bank01"
    command = [cluster.program, "pay", "--json", "--url", ",".join(cluster.urls())]
    command += [
        "--identity",
        held_by(cluster, name),
        "--cert",
        f"{keys}.pem",
        "--key",
        f"{keys}.key",
    ]
    command += ["--from", PAYER, "--to", PAYEE, "--amount", "1", "--currency", "EUR"]
    return json.loads(subprocess.run(command, capture_output=True).stdout)


@contextmanager
def losing(cluster):
    """Loses what is paid in the block, and recovers with two approvals."""
    nodes, image, plan = (cluster.home / name for name in ("nodes", "image", "plan.json"))
    cluster.await_first_disk()
    os.kill(cluster.nodes()[0]["pid"], signal.SIGKILL)
    cluster.do("stop", "replica1")  # Waits until it has ended.
    shutil.copytree(nodes / "replica1/data", image)
    yield
    cluster.do("down")
    cluster.lose_disks(image)
    flags = cluster.flags_for_loss()
    cluster.do("recover", *flags, "--dry-run", "--plan", plan)
    for keys in (cluster.home / f"operators/operator{number}" for number in (1, 2)):
        command = [
            cluster.program,
            "approve",
            plan,
            "--cert",
            f"{keys}.pem",
            "--key",
            f"{keys}.key",
        ]
        subprocess.run(command, check=True)
    cluster.do("recover", *flags, "--approved", plan)


def test_exactly_those_stop_that_were_told_of_a_lost_payment_or_cannot_tell(cluster):
    with ExitStack() as stack:
        running = {
            name: stack.enter_context(bank(cluster, name))
            for name in ("idle", "told", "beside", "beside a command", "strict")
        }
        idle, *stopping = running.values()
        sharing = stack.enter_context(bank(cluster, "idle"))
        for client in (idle, sharing, *stopping):
            client.pay(ONE)
        pay(cluster, "closed")
        pay(cluster, "strict", follow="lossless")
        pay_and_crash(cluster, "synced", sync_checkpoints=True)
        first = held_by(cluster, "new").read_text()
        with losing(cluster):
            running["told"].pay(ONE)
            pay_and_crash(cluster, "beside")
            assert "results" in pay_by_command(cluster, "beside a command")

        for client in stopping:
            with pytest.raises(Halted, match="loss_accepted"):
                client.pay(ONE)
        for client in (idle, sharing):
            for name in (*running, "closed", "synced", "new"):
                with pytest.raises(Halted, match="loss_accepted"):
                    pay(cluster, name)
                assert pay_by_command(cluster, name)["error"]["code"] == "loss_accepted"
                assert held_by(cluster, name).read_text() == first
            assert client.pay(ONE)[0].settled


def test_a_running_bank_pays_once_and_reads_on_from_its_own_place_past_a_dark_address(cluster):
    with ExitStack() as stack:
        dark = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        urls = [f"https://127.0.0.1:{dark.getsockname()[1]}", cluster.urls()[0]]
        client = stack.enter_context(bank(cluster, "gateway", urls))
        (last,) = client.channel("gw").pay(ONE)
        with losing(cluster):
            pay(cluster, "other")
        channel = client.channel("gw", sequence=0)
        assert channel.pay(ONE) == [last]
        for _ in range(2):
            (paid,) = channel.pay(ONE)
            with pytest.raises(HistoryLost):
                client.page(paid.seqno + 1)
            assert [each["seqno"] for each in client.page(last.seqno + 1).transactions] == [
                paid.seqno
            ]
            last = paid
