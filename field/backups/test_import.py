"""A new service takes over another's history."""

import tomllib

from rigs.descriptions import apply
from rigs.operators import directory
from rigs.service import THREE, empty, kedge, require


def test_the_new_operators_approve_an_import(site):
    """The history's own operators have thrown their keys away."""
    history, archive, plan = site.dir / "history", site.dir / "store", site.dir / "plan.json"
    made = kedge("synth", "--dir", history, "--size", "1MB", "--archive", archive)
    require(made.ok, f"synth: {made}")
    service = site.machines(site.dir / "office", THREE)
    service.init(banks=["bank"], archive=archive, operators=3, operators_needed=2)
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


def test_an_import_keeps_no_key_or_setting_of_the_other_service(site):
    """Their names recur, even in other roles."""
    sites = {"replica1": "north", "replica2": "east", "spare1": "south", "spare2": "west"}
    old = site.service(names=sites | {"mirror1": None, "mirror2": None}, sites_needed=3)
    old.operate("key", "add", "--auditor", old.new_key("auditor"))
    old.operate("policy", "--forget-ids-after", 9, "--credit-cap", "USD=5")
    old.pay(10)
    backup = site.dir / "backup"
    require(kedge("backup", "--data", old.data(old.leader()), "--to", backup).ok, "backup")
    old.kill()
    sites = {"replica1": "here", "replica3": "there", "spare1": "here", "mirror1": "here"}
    new = site.machines(site.dir / "new", sites)
    new.init(banks=["bank"], sites_needed=1, operators=2)
    for name in new.names:
        empty(new.data(name))
    new.start("replica1", "replica3", flags=["--hold", "--from", backup])
    imported = new.recover("--import", site.dir / "new.toml", "--identity", old.identity)
    assert imported.ok and not imported.json["lost"], imported

    now, filed = directory(new), tomllib.loads((new.office / "operator.toml").read_text())
    for role in "replicas", "spares", "mirrors":
        assert now[role] == filed[role]
    assert (len(now["operator"]), len(now["banks"]["bank"]), now["auditors"]) == (2, 1, [])
    assert (now["sites"], now["sites_needed"], now.get("forget_ids_after")) == (sites, 1, None)
    assert [cap["amount"] for cap in now["credit_caps"]] == [5]
    assert apply(new, "--dry-run").json["plan"]["changes"] == []
