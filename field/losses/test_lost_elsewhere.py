"""`kedge lost --after` lists what a folder holds after that seqno, or fails."""

import pytest

from rigs.losses import lost_after
from rigs.mirrors import await_mirror, without_the_mirror
from rigs.service import (
    LONG,
    THREE,
    expect,
    kedge,
    open_segment,
    release,
    require,
    sealed_ends,
    within,
)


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
    done, listed = lost_after(archive if folder == "archive" else backup, after)
    expect(not done.ok or listed == 2500, "2,500 payments or a failure", f"{listed}, and exit 0")


@pytest.mark.parametrize("has_gap", [False, True])
def test_an_old_mirror_that_once_began_from_a_snapshot_lists_its_later_payments(site, has_gap):
    """Mirrors once kept ledgers. Only those of 0.4.0 have a gap for good."""
    with release("0.4.0" if has_gap else "0.5.0"):
        settings = {} if has_gap else {"without_keepers": True}
        service = site.service(names=[*THREE, "mirror1"], **settings)
        service.pay(460)
        early = service.seqno
        service.pay(40, "early")
        await_mirror(service)
        if has_gap:
            without_the_mirror(service, 3000)
        service.pay(10)
        after = service.seqno
        service.pay(40)
        await_mirror(service)
    service.stop()
    done, listed = lost_after(service.data("mirror1"), after)
    expect(done.ok and listed == 40, "the 40 payments that it holds", f"{listed}, {done}")
    done, listed = lost_after(service.data("mirror1"), early)
    expect(done.ok != has_gap and listed >= 90, "both sides, and a failure at a gap", done)
