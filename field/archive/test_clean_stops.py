"""A replica that is told to stop leaves no acknowledged payment out of the archive."""

import shutil

import pytest

from rigs.archives import archived_service, pay_into_archive
from rigs.service import LONG, THREE, expect, require, sealed_ends, within


# With 1,000 the last request fills a segment, which may or may not be sealed by the stop.
@pytest.mark.parametrize("count", [50, 1000])
@pytest.mark.parametrize("names", [THREE[:1], THREE], ids=["one", "three"])
def test_payments_just_before_a_stop_of_all_replicas_reach_the_archive(site, names, count):
    service, archive = archived_service(site, names=names)
    require(within(LONG, lambda: service.status("replica1").get("opening_archived")), "no archive")
    service.pay(count)
    service.stop()
    drill = service.offline("rehearse", archive)
    expect(drill.ok and drill.json["seqno"] >= service.seqno, f"seqno {service.seqno}", drill)


def test_a_stop_beside_a_bare_mount_point_writes_nothing_there_and_says_so(site):
    service, archive = archived_service(site)
    pay_into_archive(service, 1)
    archive.rename(site.dir / "away")
    archive.mkdir(exist_ok=True)
    service.pay(50)
    service.stop()
    logs = "".join(map(service.log, THREE))
    expect("may lack this node's last payments" in logs, "a warning", logs[-2000:])
    files = [path for path in archive.rglob("*") if path.is_file()]
    expect(not files, "no uploads", files)


def test_a_stop_just_after_a_long_outage_leaves_no_silent_hole(site):
    service, archive = archived_service(site, names=["replica1"], snapshot_every=250)
    pay_into_archive(service, 500)
    away = archive.rename(site.dir / "away")
    require(within(LONG, lambda: service.status("replica1").get("archive_failing")), "no alarm")
    service.pay(250 * 60 + 20)
    # An upload that was under way may have made the folder again.
    shutil.rmtree(archive, ignore_errors=True)
    away.rename(archive)
    service.stop()
    lacking = sealed_ends(service.data("replica1")) - sealed_ends(archive)
    ran_out_of_time = "the upload took too long" in service.log("replica1")
    expect(not lacking or ran_out_of_time, "every segment, or a warning", lacking)
