"""A copy of a backup that was cut short, or has rotted, fails the drill."""

import os
import shutil

import pytest

from rigs import ids
from rigs.gaps import sealed
from rigs.mirrors import rot
from rigs.operators import warnings
from rigs.service import LONG, expect, kedge, open_segment, release, require, within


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
    seen = service.offline("inspect", copy)
    expect(seen.json["refusal"] or seen.names("not whole"), "the same word from inspect", seen)
    replay = kedge("rehearse", "--data", copy, "--identity", service.identity, "--full-replay")
    if cut.startswith("snapshots"):
        expect(replay.ok and replay.json["seqno"] >= service.seqno, "every payment", replay)
        expect("not whole" in str(replay.json["warnings"]), "a warning", replay)
    else:
        expect(not replay.ok and replay.names("not whole"), "a refusal", replay)


def backed_up(site, service):
    made = kedge("backup", "--data", service.data("replica1"), "--to", site.dir / "copy")
    require(made.ok, made)
    return site.dir / "copy"


def test_a_copy_that_is_cut_short_before_both_its_notes_fails_the_drill(site):
    service = site.service(names=["replica1"])
    service.pay(100)
    service.stop()
    length = open_segment(service.data("replica1")).stat().st_size
    service.start()
    service.pay(100)
    copy = backed_up(site, service)
    for note in "contents", "reach":
        (copy / note).unlink()
    for cut in length, length - 1:
        os.truncate(open_segment(copy), cut)
        drill = service.offline("rehearse", copy)
        expect(not drill.ok and drill.names("not whole"), "a refusal", drill)


def test_a_plain_copy_of_an_earlier_releases_files_passes_the_drill_with_a_warning(site):
    with release("0.4.0"):
        service = site.service(names=["replica1"])
        service.pay(100)
        copy = service.back_up(site.dir / "copy")
    drill = service.offline("rehearse", copy)
    expect("not_checked" in warnings(drill) and drill.names("cut short"), "a warning", drill.text)
    os.truncate(open_segment(copy), open_segment(copy).stat().st_size - 1)
    drill = service.offline("rehearse", copy)
    expect(not drill.ok and drill.names("not whole"), "a refusal", drill)


def test_rot_in_a_segment_that_the_restore_skips_fails_the_drill(site):
    service = site.service(names=["replica1"], snapshot_every=250)
    service.pay(1500)
    require(within(LONG, lambda: service.snapshot_seqno("replica1") > 1000), "snapshot")
    copy = backed_up(site, service)
    rot(segment := list(sealed(copy).values())[1])
    drill = service.offline("rehearse", copy)
    expect(not drill.ok and drill.names(segment.name), "a refusal", drill)
    expect((drill := service.offline("rehearse", backed_up(site, service))).ok, "a repair", drill)


@pytest.mark.parametrize("harm", ["missing", "*.0", "*.run"])
def test_the_ids_of_dropped_segments_are_checked_by_the_drill_and_mended(site, harm):
    def has_dropped():
        ids.fill(service, 1, 40)
        return min(sealed(service.data("replica1")), default=0) > 700

    def drill_of_a_refresh():
        drill = service.offline("rehearse", backed_up(site, service))
        expect(drill.ok and not drill.names("payment ids"), "every id", drill.text)

    service = site.service(snapshot_every=40, archive=site.dir / "archive", disk_budget="1B")
    ids.fill(service, 20, 40)
    require(within(LONG, has_dropped), "nothing is dropped")
    service.stop()
    drill_of_a_refresh()
    for file in (site.dir / "copy/ids").glob("*" if harm == "missing" else harm):
        file.unlink() if harm == "missing" else rot(file)
    drill = service.offline("rehearse", site.dir / "copy")
    expect(not drill.ok and drill.names("ids/"), "a refusal", drill)
    drill_of_a_refresh()
