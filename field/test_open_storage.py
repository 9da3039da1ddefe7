"""What the archive and a mirror's disk can still hide, or cost."""

import shutil
import struct
import subprocess
import sys
import zlib

import pytest
from operators import loss_after
from rig import LONG, THREE, empty, expect, known_issue, program, require, sealed_ends, within
from test_archive_holes import archived_service, pay_into_archive, runs
from test_backup_refresh import flip
from test_lost import lost, lost_after
from test_mirror_disasters import await_mirror, mirrored, without_the_mirror

# A child's peak counts what its parent held, so a small parent starts it.
PEAK = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss << 10)
"""


@known_issue("rot in one of the archive's sealed segments leaves `unarchived` at 0 until the scrub")
def test_rot_in_an_archived_segment_is_soon_mended_or_said(site):
    service, archive = archived_service(site, names=["replica1"])
    pay_into_archive(service, 2200)
    require(within(LONG, lambda: len(sealed_ends(archive)) == 2), "not archived")
    segment = min(archive.glob("ledger/*.segment"))
    whole = segment.read_bytes()
    flip(segment, len(whole) // 2)

    def is_mended_or_said():
        return not service.is_archived() or service.offline("audit", archive).ok

    expect(within(10, is_mended_or_said), "a whole archive, or `unarchived` above 0", "neither")


ONE_SIDE = known_issue("`kedge lost` on a mirror that has rejoined lists only one side of its gap")


@pytest.mark.parametrize(
    "is_told", [pytest.param(False, marks=ONE_SIDE), True], ids=["by_itself", "after"]
)
def test_a_mirror_that_has_rejoined_lists_both_sides_of_its_gap(site, is_told):
    service = mirrored(site)
    service.pay(5)
    require(service.opens(LONG), "a node lags")
    service.stop("replica1")
    backup = shutil.copytree(service.data("replica1"), site.dir / "backup")
    service.start("replica1")
    service.pay(40, "early")
    await_mirror(service)
    without_the_mirror(service, 3000)
    service.pay(40, "late")
    await_mirror(service)
    service.stop()
    for name in THREE:
        empty(service.data(name))
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*THREE)
    require((recovery := service.recover_as_advised()).ok, recovery)
    shutil.copy(service.identity, service.node("mirror1") / "service.pem")
    service.start("mirror1")

    data = service.data("mirror1")
    expect(within(LONG, lambda: lost(data)[1]), "some payments to be listed", "none")
    service.stop("mirror1")
    done, _ = lost_after(data, loss_after(recovery)) if is_told else lost(data)
    rows = done.json.get("transactions", [])
    listed = [sum(row.get("reference") == it for row in rows) for it in ("early", "late")]
    expect(listed == [40, 40], "40 from each side of the gap", f"{listed}, ok={done.ok}")


def blank_entry(term, index):
    body = struct.pack(">QQB", term, index, 0)
    header = b"\xffKE\x01" + struct.pack(">II", len(body), zlib.crc32(body))
    return header + struct.pack(">I", zlib.crc32(header)) + body


@known_issue("a crafted file in the archive costs a reader many times its size in memory")
def test_a_crafted_run_costs_a_reader_little_more_than_its_size(site):
    """Blank entries carry no signature, so whoever can write to the archive can add any number."""
    service, archive = archived_service(site, names=["replica1"])
    pay_into_archive(service, 10)
    service.stop()

    def peak():
        drill = program(), "rehearse", "--data", archive, "--identity", service.identity
        return int(subprocess.check_output([sys.executable, "-c", PEAK, *drill]))

    before, run = peak(), runs(archive)[0]
    *segment, end, start = run.stem.split("-")
    first, content = int(end, 16) ^ (2**64 - 1), run.read_bytes()
    (term,) = struct.unpack_from(">Q", content, 16 + int.from_bytes(content[4:8], "big") + 16)
    indexes = range(first, first + 500_000)
    content += b"".join(blank_entry(term, index) for index in indexes)
    name = "-".join([*segment, f"{indexes.stop ^ (2**64 - 1):016x}", start])
    (crafted := run.with_stem(name)).write_bytes(content)
    times = (peak() - before) / len(content)
    crafted.unlink()
    expect(times < 3, "under three times its size", f"{times:.1f} times")


@known_issue("with a segment for each payment, a recovery leaves a gap in a mirror's log")
def test_a_mirror_with_the_shortest_segments_goes_on_across_a_recovery(site):
    service = site.service(names=[*THREE, "mirror1"], snapshot_every=1)
    for _ in range(30):
        service.pay(2)
    await_mirror(service)
    after = service.seqno
    require((recovery := service.recover()).ok, recovery)
    for _ in range(20):
        service.pay(2)
    await_mirror(service)
    service.stop("mirror1")
    done, listed = lost_after(service.data("mirror1"), after)
    expect(done.ok and listed == 40, "an unbroken log", f"{listed}, {done}")
