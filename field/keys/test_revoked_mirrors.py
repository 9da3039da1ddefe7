"""A client reads from a mirror only on the service's fresh word that it is admitted."""

import json
import re
import signal
import subprocess
import sys
from urllib.parse import urlsplit

import pytest

from kedge import OutcomeUnknown, Payment, Unavailable
from rigs.bank_programs import Desk
from rigs.images import copies
from rigs.liars import lying, stolen
from rigs.service import LONG, THREE, expect, program, release, require, within

READER = """
import json, sys
from kedge import Client
with Client(**json.loads(sys.argv[1])) as bank:
    print(json.dumps({"balance": bank.account("B").balance}))
"""

BARE_READER = """
import json, sys
sys.modules["cryptography"] = None
from kedge import Client, KedgeError
try:
    with Client(**json.loads(sys.argv[1])) as bank:
        print(bank.account("B").balance)
except KedgeError as error:
    print(repr(error))
"""


def test_a_bank_that_reaches_no_replica_does_not_believe_a_revoked_mirror(site):
    """The thief repeats the answers that the mirror gave while it was admitted."""
    service, answers = site.service(names=(*THREE, "mirror1")), {}
    desk, files = Desk(service, site.dir / "desk", THREE), stolen(service, "mirror1", site.dir)

    def answer(_, path):
        status, reply = service.call("mirror1", path)
        if status == 200:
            answers[urlsplit(path).path] = reply | ({"balance": 777} if "balance" in reply else {})
        return 200, answers.get(urlsplit(path).path, {})

    def balance(url, patience):
        with desk.client(urls=[url], patience=patience, trust_mirrors=True) as bank:
            return bank.account("B").balance

    with lying(*files, answer) as url:
        require(within(LONG, lambda: balance(url, LONG) == 777), "the mirror's key was not used")
        service.operate("mirror", "revoke", "mirror1")
        service.kill()
        with pytest.raises(Unavailable):
            balance(url, 2)


def test_a_bank_that_reaches_only_a_mirror_reads_there(isolated_site):
    service, network = isolated_site.service(names=(*THREE, "mirror1")), isolated_site.network
    service.pay(3)
    desk, group = Desk(service, isolated_site.dir / "desk", ["mirror1"]), network.group_of(999)
    network.block(service.ports_of(*THREE, *service.keepers), [group])
    files = "--identity", desk.identity, "--cert", desk.certificate, "--key", desk.key
    files += ("--trust-mirrors",)
    for reader in (
        [program(), "--json", "balance", "B", "--url", *desk.urls, *files, "--timeout", str(LONG)],
        [sys.executable, "-c", READER, json.dumps(desk.settings(trust_mirrors=True), default=str)],
    ):
        assert json.loads(subprocess.check_output(reader, group=group))["balance"] == 3


def test_python_without_its_dependencies_does_not_believe_a_revoked_mirror(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, files = Desk(service, site.dir / "desk", THREE), stolen(service, "mirror1", site.dir)
    forged = service.ask("/v1/accounts/B", seconds=LONG)[1] | {"balance": 777}
    status = within(LONG, lambda: service.status("mirror1"))
    service.operate("mirror", "revoke", "mirror1")
    service.kill()

    with lying(*files, lambda _, path: (200, forged if "/accounts/" in path else status)) as url:
        settings = json.dumps(desk.settings(urls=[url], patience=5), default=str)
        read = subprocess.check_output([sys.executable, "-c", BARE_READER, settings], text=True)
    expect("does not say that it is a replica" in read, "no balance", read)


def test_python_without_its_dependencies_passes_a_mirror_for_a_replica(site):
    service = site.service(names=(*THREE, "mirror1"))
    service.pay(3)
    desk = Desk(service, site.dir / "desk", ("mirror1", *THREE))
    settings = json.dumps(desk.settings(), default=str)
    read = subprocess.check_output([sys.executable, "-c", BARE_READER, settings], text=True)
    expect(read.strip() == "3", "the balance", read)


def upgraded_from_0_1_0(site):
    """To 0.5.0, the last that serves under its certificate, which names no roster."""
    with release("0.1.0"):
        service = site.service(names=(*THREE, "mirror1"))
        service.pay(3)
        service.stop()
    with release("0.5.0"):
        service.start()
    require(service.opens(LONG), "not open")
    return service


def balance_by(reader, desk, patience):
    """Or else all that it printed."""
    if reader == "command":
        done = desk.run("balance", "B", "--trust-mirrors", timeout=patience)
        return done.json.get("balance", done.text)
    settings = json.dumps(desk.settings(patience=patience, trust_mirrors=True), default=str)
    script = READER if reader == "python" else BARE_READER
    done = subprocess.run([sys.executable, "-c", script, settings], capture_output=True, text=True)
    digits = re.fullmatch(r'(?:{"balance": )?(\d+)}?\n', done.stdout)
    return int(digits[1]) if digits else done.stdout + done.stderr


def test_a_revoked_mirror_is_not_believed_under_a_certificate_from_0_1_0(site):
    service, readers = upgraded_from_0_1_0(site), ("command", "python", "bare")
    for reader in readers:
        node = "replica1" if reader == "bare" else "mirror1"
        read = balance_by(reader, Desk(service, site.dir / reader, [node]), LONG)
        require(read == 3, f"{reader} did not read at {node}: {read}")
    files = stolen(service, "mirror1", site.dir)
    forged = service.ask("/v1/accounts/B", seconds=LONG)[1] | {"balance": 777}
    forged["results"] = [{"seqno": 777, "status": "settled"}]
    service.operate("mirror", "revoke", "mirror1")
    service.kill()

    with lying(*files, lambda *_: (200, forged)) as url:
        desks = {reader: Desk(service, site.dir / f"new-{reader}") for reader in readers}
        for desk in desks.values():
            desk.urls = [url]
        read = {reader: balance_by(reader, desk, 2) for reader, desk in desks.items()}
        expect(777 not in read.values(), "no balance", read)
        with desks["python"].client(patience=2) as bank, pytest.raises(OutcomeUnknown):
            bank.channel("gateway", sequence=0).pay([Payment("A", "B", 1, "EUR")])


def test_replicas_that_restart_together_feed_no_revoked_mirror(site):
    """Until it opens, a replica has the directory of its snapshot, which lists the mirror."""
    service = site.service(names=(*THREE, "mirror1"), snapshot_every=2000)
    service.pay(2300)
    require(service.opens(LONG), "a node lags")
    for data in map(service.data, THREE):
        require(within(LONG, lambda data=data: any(data.glob("*/*.snapshot"))), "no snapshot")
    service.operate("mirror", "revoke", "mirror1")
    service.pay(500, "secret")
    service.stop(*THREE)
    feeds = service.log("mirror1").count("following")
    service.start("replica1")
    # It need not be let in at all.
    within(15, lambda: service.log("mirror1").count("following") > feeds)
    service.start("replica2", "replica3")
    service.pay(1)
    held = within(3, lambda: service.status("mirror1").get("commit", 0) > service.seqno - 100)
    service.stop("mirror1")
    expect(not held and not copies(service.data("mirror1"), "secret"), "none of them", "some")


def test_a_mirror_that_catches_up_feeds_no_revoked_child(site):
    service = site.service(names=["replica1", *(f"mirror{number}" for number in range(1, 6))])
    service.pay(1)

    def follows_its_parent():
        return service.log("mirror5").rsplit("following ", 1)[-1].startswith("mirror1")

    require(within(LONG, follows_its_parent), service.log("mirror5"))
    service.signal(signal.SIGSTOP, "mirror1")
    service.operate("mirror", "revoke", "mirror5")
    service.pay(500, "secret")
    service.signal(signal.SIGCONT, "mirror1")
    within(LONG, lambda: service.is_current("mirror1"))
    within(3, lambda: service.status("mirror5").get("commit", 0) >= service.seqno)
    service.stop("mirror5")
    expect(not (held := copies(service.data("mirror5"), "secret")), "none of them", held)
