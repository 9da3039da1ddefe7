"""Known issues: a file is unread or lacking, and that shows late or costs a second command."""

import shutil

from outages import WATCH
from rig import LONG, THREE, expect, known_issue, require, within
from test_archive_holes import archived_service, pay_into_archive
from test_backup_refresh import flip
from test_lost import lost, lost_after
from test_mirror_disasters import await_mirror, mirrored, without_the_mirror


@known_issue("rot in the archive's sealed segments shows only to the daily scrub")
def test_rot_in_an_archived_segment_is_noticed_soon(site):
    service, archive = archived_service(site, names=["replica1"])
    pay_into_archive(service, 2200)
    segment = min(archive.glob("ledger/*.segment"))
    sound = segment.read_bytes()
    flip(segment, len(sound) // 2)
    is_noticed = within(WATCH, lambda: segment.read_bytes() == sound or not service.is_archived())
    expect(is_noticed, "a repair, or `unarchived` above 0", "neither")


@known_issue("plain `kedge lost` on a mirror lists only what follows its log's last gap")
def test_a_mirror_that_has_rejoined_lists_both_sides_of_a_gap(site):
    service = mirrored(site)
    service.pay(500)
    backup = service.back_up(site.dir / "backup")
    service.pay(200, "early")
    await_mirror(service)
    without_the_mirror(service, 3000)
    service.kill("mirror1")
    service.names.remove("mirror1")
    service.restore(backup)
    require((recovery := service.recover_as_advised()).ok, recovery)
    shutil.copy(service.identity, service.node("mirror1") / "service.pem")
    service.start("mirror1")
    require(within(LONG, lambda: lost(service.data("mirror1"))[0].json.get("branches")), "no note")
    listed = lost(service.data("mirror1"))[0].text.count("early")
    expect(listed == 200, "the 200 payments before the gap", listed)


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
