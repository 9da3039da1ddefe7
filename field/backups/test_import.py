"""A new service takes over another's history."""

from rigs.service import THREE, kedge, require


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
