"""A new service takes over another's history."""

import shutil
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from rigs.clocks import clocks_off_by
from rigs.descriptions import apply
from rigs.ids import places, send, uuid7
from rigs.operators import directory
from rigs.service import (
    EXEMPT,
    KEEPERS,
    LONG,
    THREE,
    empty,
    expect,
    kedge,
    require,
    sealed_ends,
    within,
)


def test_the_new_operators_approve_an_import(site):
    """The history's own operators have thrown their keys away."""
    history, archive, plan = site.dir / "history", site.dir / "store", site.dir / "plan.json"
    made = kedge("synth", "--dir", history, "--size", "1MB", "--archive", archive)
    require(made.ok, f"synth: {made}")
    service = site.machines(site.dir / "office", THREE)
    service.init(banks=["bank"], archive=archive, operators=3, operators_needed=2)
    for name in service.keepers:
        empty(service.data(name))
    service.start(flags=["--hold", "--from", history / "data"])
    flags = ["--import", site.dir / "office.toml", "--identity", history / "service.pem"]

    planned = service.recover(*flags, "--dry-run", "--plan", plan)
    assert planned.ok, planned
    for operator in ("operator1", "operator2"):
        assert not service.recover(*flags, "--approved", plan).ok
        key = service.office / "operators" / f"{operator}.key"
        signed = kedge("approve", plan, "--cert", key.with_suffix(".pem"), "--key", key)
        assert signed.ok, signed
    imported = service.recover(*flags, "--approved", plan)
    assert imported.json.get("state_digest") == made.json["state_digest"], imported


def test_empty_keepers_and_spares_copy_none_of_the_archived_history(site):
    def is_published():
        return importing.done() or service.identity.read_text() != unused

    history, archive, empties = site.dir / "history", site.dir / "store", ("spare1", *KEEPERS[:3])
    words = ["--size", "4MB", "--snapshot-every", 2000, "--archive", archive]
    require((made := kedge("synth", "--dir", history, *words)).ok, f"synth: {made}")
    # A service's archive is marked. Until it is, a node rightly copies everything.
    marked = kedge("archive", "init", "--archive", archive, "--identity", history / "service.pem")
    require(marked.ok, marked)
    service = site.machines(site.dir / "office", (*THREE, *empties))
    service.init(banks=["bank"], archive=archive, disk_budget="1MB")
    for name in service.names:
        empty(service.data(name))
    service.start(*THREE, flags=["--hold", "--from", history / "data"])
    flags = ["--import", site.dir / "office.toml", "--identity", history / "service.pem"]
    unused = service.identity.read_text()

    with ThreadPoolExecutor(1) as pool:
        importing = pool.submit(service.recover, *flags)
        require(within(LONG, is_published), "no certificate")
        for name in empties:
            shutil.copy(service.identity, service.node(name) / "service.pem")
        service.start(*empties)
        require((imported := importing.result()).ok, imported)
    require(service.opens(), "the nodes are not all current")
    for name in empties:
        log = service.log(name)
        expect("snapshot judged" in log, f"{name} to start from a snapshot", log)
        kept = sealed_ends(service.data(name))
        expect(len(kept) <= 3, f"{name} to keep only the last segments of a dozen", kept)


def test_an_import_keeps_no_key_or_setting_of_the_other_service(site):
    """Their names recur, even in other roles."""
    sites = {"replica1": "north", "replica2": "east", "spare1": "south", "spare2": "west"}
    old = site.service(names=sites | {"mirror1": None, "mirror2": None})
    old.operate("key", "add", "--auditor", old.new_key("auditor"))
    old.operate("policy", "--forget-ids-after", 9, "--credit-cap", "USD=5")
    old.pay(10)
    backup = site.dir / "backup"
    require(kedge("backup", "--data", old.data(old.leader()), "--to", backup).ok, "backup")
    old.kill()
    sites = {"replica1": "here", "replica3": "there", "spare1": "here", "mirror1": "here"}
    new = site.machines(site.dir / "new", sites)
    new.init(banks=["bank"], operators=2)
    for name in new.names:
        empty(new.data(name))
    new.start(*new.keepers)
    new.start("replica1", "replica3", flags=["--hold", "--from", backup])
    imported = new.recover("--import", site.dir / "new.toml", "--identity", old.identity)
    assert imported.ok and not imported.json["lost"], imported

    now, filed = directory(new), tomllib.loads((new.office / "operator.toml").read_text())
    for role in "replicas", "spares", "mirrors", "keepers":
        assert now[role] == filed[role]
    assert (len(now["operator"]), len(now["banks"]["bank"]), now["auditors"]) == (2, 1, [])
    assert (now["sites"], now.get("forget_ids_after")) == (sites, None)
    assert [cap["amount"] for cap in now["credit_caps"]] == [5]
    assert apply(new, "--dry-run").json["plan"]["changes"] == []


def test_an_import_forgets_no_more_ids_and_takes_no_forgotten_uuid7_for_new(site):
    """Under this clock an hour takes 36 ms."""
    # Its clocks run so fast that an order would expire on its way.
    old = site.service(snapshot_every=5, names=["replica1"], **EXEMPT)
    send(old, forgotten := [uuid7(), "early"])
    old.stop()
    with clocks_off_by("+0 x100000"):
        old.start()
    old.operate("policy", "--forget-ids-after", 1)
    numbers = count()

    def seal_one(service):
        return send(service, [f"id{next(numbers)}" for _ in range(5)])

    assert within(LONG, lambda: seal_one(old) and old.ask("/v1/payments/early")[0] == 404)
    kept = places(seal_one(old))
    old.stop()
    new = site.machines(site.dir / "new", ["replica1"])
    new.init(banks=["bank"], snapshot_every=5, **EXEMPT)
    for name in new.names:
        empty(new.data(name))
    with clocks_off_by("+10y x100000"):
        new.start(flags=["--hold", "--from", old.data("replica1")])
    imported = new.recover("--import", site.dir / "new.toml", "--identity", old.identity)
    assert imported.ok, imported

    for _ in range(30):
        seal_one(new)
        time.sleep(0.04)
    assert places(send(new, kept)) == kept
    assert send(new, forgotten[:1])[0]["reason"] == "id_too_old"
