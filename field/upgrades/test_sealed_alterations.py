"""A recovery by 0.4.0 sealed whatever unsigned bytes it found. Such a ledger still opens whole."""

import pytest

from rigs.alterations import expect_unspoilt, in_second_segment, lose_disks, newest_run
from rigs.service import LONG, release, require
from rigs.upgrading import upgrade


@pytest.mark.parametrize("field", ["term", "format"])
def test_what_the_last_release_sealed_from_an_altered_archive_is_whole(site, field):
    with release("0.4.0"):
        service, archive = in_second_segment(site)
        lose_disks(service)
        log = newest_run(archive)
        log.end_at(service.seqno)[7] += field == "term"
        log.format -= field == "format"
        log.save()
        service.start()
        recovery = service.recover_as_advised()
        require(recovery.ok and service.opens(LONG), recovery)
        service.pay(1100)
        service.stop()
    log.file.unlink(missing_ok=True)
    upgrade(service)
    expect_unspoilt(service)
