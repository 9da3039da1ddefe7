"""A bank with its own copy of the certificate follows a real cluster's recoveries."""

import os
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from kedge import Client, Halted, OutcomeUnknown, Payment, follower
from kedge.trust import Trust
from kedge.verifier import Anchor
from real_cluster import LONG, PAYEE, PAYER

ONE = [Payment(PAYER, PAYEE, 1, "EUR")]


@pytest.fixture
def held(cluster, tmp_path):
    return Path(shutil.copy(cluster.identity, tmp_path))


def bank(cluster, held, urls=None, **more):
    certificate, key = (cluster.home / f"banks/bank01.{end}" for end in ("pem", "key"))
    return Client(urls or cluster.urls(), identity=held, certificate=certificate, key=key, **more)


def fingerprint(path):
    return Anchor.from_pem(path.read_bytes()).fingerprint


def test_a_bank_follows_past_a_dark_address_and_pays_once(cluster, held):
    with socket.create_server(("127.0.0.1", 0)) as dark:
        urls = [f"https://127.0.0.1:{dark.getsockname()[1]}", cluster.urls()[-1]]
        with bank(cluster, held, urls) as client:
            first = client.channel("follow").pay(ONE)
            cluster.do("recover")
            cluster.do("recover")
            assert client.channel("follow", sequence=0).pay(ONE) == first
    assert fingerprint(held) == fingerprint(cluster.identity)


def test_a_node_that_no_roster_lists_is_not_believed_when_it_says_settled(
    cluster, held, monkeypatch
):
    with bank(cluster, held) as client:
        client.recoveries()
    monkeypatch.setattr(Trust, "rank", lambda *_: "other")
    monkeypatch.setattr("kedge.check.admits", lambda *_: True)
    with bank(cluster, held, patience=15) as client, pytest.raises(OutcomeUnknown):
        client.channel("unlisted", sequence=0).pay(ONE)
    monkeypatch.undo()
    with bank(cluster, held) as client:
        assert client.channel("unlisted").sequence == 1


def test_a_bank_follows_in_memory_if_it_cannot_store(cluster, held):
    Path(f"{held}.state").mkdir()
    before = held.read_bytes()
    with bank(cluster, held) as client:
        channel = client.channel("memory")
        for _ in range(2):
            cluster.do("recover")
            assert channel.pay(ONE)[0].settled
    assert held.read_bytes() == before


def test_a_state_with_a_path_of_its_own_follows_and_leaves_the_certificate_alone(
    cluster, held, tmp_path_factory
):
    before, state = held.read_bytes(), tmp_path_factory.mktemp("state") / "bank.state"
    for _ in range(2):
        with bank(cluster, held, state=state) as client:
            assert client.channel("apart").pay(ONE)[0].settled
        cluster.do("recover")
    assert [path.read_bytes() for path in held.parent.iterdir()] == [before]
    assert state.exists()


def test_a_distant_bank_halts_without_using_up_its_patience(cluster, held, monkeypatch):
    def after_a_round_trip(call):
        def delayed(*arguments, **more):
            time.sleep(0.08)
            return call(*arguments, **more)

        return delayed

    with bank(cluster, held) as client:
        client.recoveries()
    cluster.do("down")
    cluster.lose_disks((cluster.home / "nodes/replica1/data").rename(held.with_name("image")))
    cluster.recover_with_loss()
    for name in ("do_handshake", "sendall"):
        monkeypatch.setattr(ssl.SSLSocket, name, after_a_round_trip(getattr(ssl.SSLSocket, name)))
    patience, began = 90, time.monotonic()
    with bank(cluster, held, patience=patience) as client, pytest.raises(Halted):
        client.channel("distant", sequence=0).pay(ONE)
    assert time.monotonic() - began < patience


def test_without_its_libraries_the_client_pays_but_does_not_follow(cluster, held):
    script = """
import sys, kedge
url, held, bank, patience = sys.argv[1:]
keys = {"certificate": bank + ".pem", "key": bank + ".key"}
print(kedge.Client([url], identity=held, patience=int(patience), **keys).channel("bare").sequence)
"""
    arguments = [cluster.urls()[0], held, cluster.home / "banks/bank01"]
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[1])}

    def run(patience):
        command = [sys.executable, "-S", "-c", script, *arguments, str(patience)]
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    assert run(LONG).stdout == "0\n"
    cluster.do("recover")
    assert "cannot check a succession" in run(1).stderr


def test_a_bank_stops_when_every_disk_was_rolled_back_until_a_person_accepts(
    cluster, held, tmp_path
):
    nodes, images = cluster.home / "nodes", tmp_path / "images"
    cluster.do("down")
    shutil.copytree(nodes, images)
    cluster.do("up")
    with bank(cluster, held) as client:
        client.channel("lost").pay(ONE)
    cluster.do("down")
    shutil.rmtree(nodes)
    shutil.copytree(images, nodes)
    cluster.do("up")
    with bank(cluster, shutil.copy(held, tmp_path / "other.pem")) as unaware:
        unaware.channel("since").pay(ONE * 5)

    with bank(cluster, held) as client:
        channel = client.channel("next", sequence=0)
        with pytest.raises(Halted, match="history_diverged") as raised:
            channel.pay(ONE * 2)
        assert raised.value.in_doubt  # An earlier run may have sent this number.
        with pytest.raises(Halted, match="history_diverged") as raised:
            client.call("/v1/payments", {"channel": "new", "sequence": 1, "payments": []})
        assert not raised.value.in_doubt
        keys = cluster.home / "banks/bank01"
        follow = [cluster.program, "follow", "--once", "--url", cluster.urls()[0]]
        follow += ["--identity", held, "--cert", f"{keys}.pem", "--key", f"{keys}.key"]
        assert "history_diverged" in subprocess.run(follow, capture_output=True, text=True).stdout
        subprocess.run([*follow, "--accept", raised.value.claimed], check=True)
        assert channel.pay(ONE * 2)[0].settled


def test_a_bank_does_not_follow_an_accepted_loss_until_a_person_accepts_it(cluster, held):
    with bank(cluster, held) as client:
        channel = client.channel("loss")
        data, image = cluster.home / "nodes/replica1/data", held.with_name("image")
        cluster.do("down")
        shutil.copytree(data, image)
        cluster.do("up")
        (last,) = channel.pay(ONE)
        before = held.read_bytes()
        cluster.do("down")
        cluster.lose_disks(image)
        cluster.recover_with_loss()
        with pytest.raises(Halted, match="loss_accepted") as raised:
            client.transaction(last.seqno)
        assert raised.value.claimed == fingerprint(cluster.identity)
        assert held.read_bytes() == before
        shutil.copy(cluster.identity, held)
        with pytest.raises(Halted, match="loss_accepted"):
            client.transaction(last.seqno)
        follow = [cluster.program, "follow", "--once", "--dir", cluster.home, "--identity", held]
        subprocess.run([*follow, "--accept", raised.value.claimed], check=True)
        with bank(cluster, held) as first_to_notice:
            first_to_notice.channel("after").pay(ONE)
        assert client.account(PAYER).id == PAYER


def test_an_older_certificate_and_a_moved_link_keep_the_checkpoint(cluster, held, tmp_path):
    first, link = held.read_bytes(), tmp_path / "link.pem"
    link.symlink_to(shutil.copy(held, tmp_path / "release1.pem"))
    cluster.do("recover")
    nodes, images = cluster.home / "nodes", tmp_path / "images"
    cluster.do("down")
    shutil.copytree(nodes, images)
    cluster.do("up")
    for path in (held, link):
        with bank(cluster, path) as client:
            client.channel(path.name).pay(ONE)
    cluster.do("down")
    shutil.rmtree(nodes)
    shutil.copytree(images, nodes)
    cluster.do("up")

    held.write_bytes(first)
    link.unlink()
    link.symlink_to(shutil.copy(cluster.identity, tmp_path / "release2.pem"))
    for path in (held, link):
        with bank(cluster, path) as client, pytest.raises(Halted, match="history_diverged"):
            client.channel("next", sequence=0).pay(ONE)


def test_a_closed_client_makes_no_more_files(cluster, held):
    before = set(threading.enumerate())
    with bank(cluster, held) as client:
        client.channel("closed").pay(ONE)
    for made in held.parent.glob("*.state*"):
        made.unlink()
    for thread in set(threading.enumerate()) - before:
        thread.join()
    del client
    assert list(held.parent.iterdir()) == [held]


def test_nor_does_a_first_check_that_ends_after_the_close(cluster, held, monkeypatch):
    before, fetch = set(threading.enumerate()), follower.before
    is_held_up, is_closed = threading.Lock(), threading.Event()

    def fetch_slowly(*arguments):
        earlier = fetch(*arguments)
        if threading.current_thread() not in before and is_held_up.acquire(blocking=False):
            is_closed.wait()
        return earlier

    monkeypatch.setattr(follower, "before", fetch_slowly)
    try:
        with bank(cluster, held) as client:
            client.channel("closed late").pay(ONE)
        for made in held.parent.glob("*.state*"):
            made.unlink()
    finally:
        is_closed.set()
    for thread in set(threading.enumerate()) - before:
        thread.join()
    assert is_held_up.locked() and list(held.parent.iterdir()) == [held]
