"""A copy of a backup that was cut short fails the drill."""

import os
import shutil

import pytest

from rigs.service import LONG, expect, kedge, open_segment, require, within


@pytest.mark.parametrize("harm", ["deleted", "cut in half", "left empty"])
def test_a_copy_whose_older_segments_are_not_whole_fails_the_drill(site, harm):
    """`cp` onto a disk that fills makes every file, and leaves the later ones empty."""
    service = site.service(names=["replica1"], snapshot_every=250)
    service.pay(5000)
    require(within(LONG, lambda: service.snapshot_seqno("replica1") > 4000), "snapshot")
    backup = site.dir / "backup"
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    copy = shutil.copytree(backup, site.dir / "copy")
    require(service.offline("rehearse", copy).ok, "the whole copy fails")
    for segment in sorted(copy.glob("ledger/*"))[1:12]:
        if harm == "deleted":
            segment.unlink()
        else:
            os.truncate(segment, segment.stat().st_size // 2 if harm == "cut in half" else 0)
    drill = service.offline("rehearse", copy)
    expect(not drill.ok, "a refusal", drill)


@pytest.mark.parametrize("cut", ["in the log", "reach", "snapshots", "snapshots/pieces"])
def test_a_copy_that_is_cut_short_in_the_order_of_its_names_fails_the_drill(site, cut):
    service = site.service(names=["replica1"], snapshot_every=250)
    service.pay(1000)
    require(within(LONG, lambda: service.snapshot_seqno("replica1") >= 1000), "snapshot")
    service.pay(50)
    service.pay(50)
    copy = site.dir / "copy"
    require(kedge("backup", "--data", service.data("replica1"), "--to", copy).ok, "no backup")
    require(service.offline("rehearse", copy).ok, "the whole copy fails")
    if cut == "in the log":
        os.truncate(open_segment(copy), open_segment(copy).stat().st_size - 100)
        cut = "ranges"
    for file in list(copy.rglob("*")):
        if file.is_file() and file >= copy / cut:
            file.unlink()
    drill = service.offline("rehearse", copy)
    expect(not drill.ok and drill.names("not whole"), "a refusal", drill)
    replay = kedge("rehearse", "--data", copy, "--identity", service.identity, "--full-replay")
    if cut.startswith("snapshots"):
        expect(replay.ok and replay.json["seqno"] >= service.seqno, "every payment", replay)
        expect("not whole" in str(replay.json["warnings"]), "a warning", replay)
    else:
        expect(not replay.ok and replay.names("not whole"), "a refusal", replay)
