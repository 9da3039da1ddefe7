"""`kedge audit` passes damage, or fails a sound copy."""

from rigs.guarded import pay, start
from rigs.images import flip
from rigs.operators import await_evidence
from rigs.service import LONG, expect, kedge, known_issue, require, sealed_ends, within


@known_issue("the audit reads no run of ids")
def test_damaged_files_of_ids_are_not_called_sound(site):
    (archive := site.dir / "archive").mkdir()
    service, backup = start(site, archive=archive, disk_budget="500KB"), site.dir / "backup"
    data = service.data("replica2")
    pay(service, "invoice", 8000, "x" * 100)
    require(within(LONG, lambda: min(sealed_ends(data), default=0) > 4000), "nothing was dropped")
    require(within(LONG, service.is_archived), "not archived")
    service.stop()
    require((made := kedge("backup", "--data", data, "--to", backup)).ok, made)

    def audit():
        return kedge(
            "audit", "--data", backup, "--archive", archive, "--identity", service.identity
        )

    require((sound := audit()).ok, sound)
    require(runs := list(backup.glob("ids/*")), "the backup has no ids")
    for run in runs:
        flip(run, run.stat().st_size // 2)
    verdict = audit()
    is_named = verdict.names("ids/") or any(verdict.names(run.name) for run in runs)
    expect(not verdict.ok or is_named, "a failure, or a warning", verdict.text)


@known_issue("nothing mends or removes a sidecar that has no snapshot")
def test_an_empty_sidecar_of_no_snapshot_does_not_fail_every_audit(site):
    """A start can leave such a sidecar, unsynced, and a power cut then empties it."""
    service = start(site)
    data = service.data("replica1")
    service.pay(450)
    await_evidence(service, "replica1")
    service.stop("replica1")
    require((sound := service.offline("audit", data)).ok, sound)
    (data / f"snapshots/{7:020}.endorsements").touch()
    service.start("replica1")
    require(service.opens(), "the replica did not return")
    service.stop("replica1")
    expect((audit := service.offline("audit", data)).ok, "a sound ledger to pass", audit)
