"""`kedge lost --after` lists what a folder holds after that seqno, or fails."""

import pytest
from rig import LONG, THREE, expect, kedge, known_issue, open_segment, require, sealed_ends, within
from test_lost import lost
from test_mirror_disasters import await_mirror, without_the_mirror

GAP = known_issue("a mirror's log is read only up to its first gap")


@pytest.mark.parametrize("folder", ["backup", "archive", "cut copy"])
def test_sealed_segments_do_not_pass_for_nothing(site, folder):
    (archive := site.dir / "archive").mkdir()
    service, backup = site.service(archive=archive), site.dir / "backup"
    service.pay(5)
    after = service.seqno
    service.pay(2500)
    require(within(LONG, lambda: len(sealed_ends(archive)) >= 2), "not archived")
    require(service.opens(LONG), "a replica lags")
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    service.kill()
    if folder == "cut copy":
        # A first `kedge backup` that is interrupted leaves this too: it writes these two last.
        open_segment(backup).unlink()
        (backup / "reach").unlink()
    done, listed = lost(archive if folder == "archive" else backup, "--after", after)
    expect(not done.ok or listed == 2500, "2,500 payments or a failure", f"{listed}, and exit 0")


@pytest.mark.parametrize("has_gap", [False, pytest.param(True, marks=GAP)])
def test_a_mirror_that_once_began_from_a_snapshot_lists_its_later_payments(site, has_gap):
    service = site.service(names=[*THREE, "mirror1"])
    service.pay(500)
    await_mirror(service)
    if has_gap:
        without_the_mirror(service, 3000)
    service.pay(10)
    after = service.seqno
    service.pay(40)
    await_mirror(service)
    service.stop()
    done, listed = lost(service.data("mirror1"), "--after", after)
    expect(listed == 40, "the 40 payments that it holds", f"{listed}, {done}")
