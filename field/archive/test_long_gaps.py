"""What a gap in the history hides beside its own transactions."""

import os
import re
import shutil

import pytest

from rigs.service import LONG, expect, kedge, require, sealed_ends, within

EARLY = 2500


def backup_with_a_gap(site, missing):
    """Its first three segments are followed by so many that no source has."""
    service, backup = site.service(names=["replica1"]), site.dir / "backup"
    data = service.data("replica1")
    service.pay(11_500)
    is_saved = within(LONG, lambda: any(int(it.stem) > 10_000 for it in data.glob("*/*.snapshot")))
    require(is_saved, "no snapshot")
    is_copied = within(
        LONG, lambda: any(int(it.name[:20]) > 10_000 for it in data.glob("ranges/0*"))
    )
    require(is_copied, "no ranges")
    service.stop()
    for end in sorted(sealed_ends(data))[3 : 3 + missing]:
        next(data.glob(f"ledger/*-{end:020}-*")).unlink()
    require((done := kedge("backup", "--data", data, "--to", backup)).ok, done)
    return service, backup


def is_named(outcome, seqno):
    said = [it["message"] for it in outcome.json["warnings"] if it["code"] == "history_incomplete"]
    stretches = re.findall(r"(\d+) to (\d+)", " ".join(said))
    return any(int(first) <= seqno <= int(last) for first, last in stretches)


def recovered_from(service, backup):
    service.restore(backup)
    require((recovery := service.recover_as_advised()).ok, recovery)
    require(service.ask("/v1/accounts/B", seconds=LONG)[0] == 200, "it did not open")
    return recovery


@pytest.mark.parametrize(("missing", "is_hidden"), [(2, False), (6, True)])
def test_a_drill_and_a_recovery_name_what_a_gap_hides(site, missing, is_hidden):
    service, backup = backup_with_a_gap(site, missing)
    shutil.rmtree(backup / "ranges")  # As in a backup by release 0.4.0.
    for done in service.offline("rehearse", backup), recovered_from(service, backup):
        expect(is_named(done, EARLY) == is_hidden, f"named: {is_hidden}", done.json["warnings"])
    if not is_hidden:
        assert service.ask(f"/v1/transactions/{EARLY}", seconds=LONG)[0] == 200


def test_what_precedes_a_long_gap_can_be_read(site):
    service, backup = backup_with_a_gap(site, 6)
    recovered_from(service, backup)
    status, reply = service.ask(f"/v1/transactions/{EARLY}", seconds=5)
    expect(status == 200, "the payment", reply)


def test_a_recovery_from_a_backup_names_its_gap(site):
    recovery = recovered_from(*backup_with_a_gap(site, 2))
    expect(is_named(recovery, 4500), "the gap to be named", recovery.json["warnings"])


@pytest.mark.parametrize("share", [0, 0.5])
def test_a_copy_that_cut_a_segment_before_the_gap_fails_the_drill(site, share):
    service, backup = backup_with_a_gap(site, 2)
    copy = shutil.copytree(backup, site.dir / "copy")
    require((whole := service.offline("rehearse", copy)).ok, whole)
    segment = sorted(copy.glob("ledger/*"))[1]
    os.truncate(segment, int(segment.stat().st_size * share))
    drill = service.offline("rehearse", copy)
    expect(not drill.ok and drill.names(segment.name), "a refusal that names it", drill)
    drill = kedge("rehearse", "--data", copy, "--identity", service.identity, "--archive", backup)
    expect(drill.ok, "a whole copy elsewhere to do", drill)


def test_a_copy_that_lacks_a_segment_before_the_gap_fails_the_drill(site):
    service, backup = backup_with_a_gap(site, 2)
    copy = shutil.copytree(backup, site.dir / "copy")
    require((whole := service.offline("rehearse", copy)).ok, whole)
    sorted(copy.glob("ledger/*"))[1].unlink()
    expect(not (drill := service.offline("rehearse", copy)).ok, "a refusal", drill)


def test_a_search_goes_on_from_a_cursor_whose_segment_is_away(site):
    archive = site.dir / "archive"
    service = site.service(names=["replica1"], archive=archive, disk_budget="1MB")
    path, sought = "/v1/payments/search", {"payments": [], "references": ["late"]}
    service.pay(EARLY)
    cursor = service.ask(path, sought, seconds=LONG)[1]["cursor"]

    def is_dropped():
        service.pay(1000, os.urandom(100).hex())
        return all(
            min(sealed_ends(service.data(it)), default=0) > 3 * EARLY for it in service.names
        )

    require(within(LONG, is_dropped), "a node keeps the segment")
    service.pay(1, "late")
    service.stop()
    service.start()
    require(within(LONG, lambda: service.status("replica1").get("index_complete")), "no index")
    archive.rename(site.dir / "away")
    status, reply = service.ask(path, {**sought, "cursor": cursor}, seconds=5)
    expect(status == 200, "the late payment", reply)


def test_a_gap_is_crossed_although_no_snapshot_is_left(site):
    flags = "--size", "2MB", "--accounts", 200, "--snapshot-every", 500, "--snapshots", "ends"
    require((made := kedge("synth", "--dir", site.dir / "history", *flags)).ok, made)
    data, identity = site.dir / "history/data", site.dir / "history/service.pem"
    next(data.glob(f"ledger/*-{sorted(sealed_ends(data))[2]:020}-*")).unlink()

    def digest():
        return kedge("rehearse", "--data", data, "--identity", identity).json.get("state_digest")

    max(data.glob("snapshots/*.snapshot")).unlink()
    require(digest() == made.json["state_digest"], "the oldest snapshot does not cross the gap")
    shutil.rmtree(data / "snapshots")
    expect(digest() == made.json["state_digest"], "the last state", "a refusal")
