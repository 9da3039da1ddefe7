"""A mirror deletes a file as archived only once roots show it to be of the archive's history."""

import signal
import time

import pytest

from rigs.images import copies
from rigs.losses import give_the_certificate, lost
from rigs.mirror_rollbacks import ONE, pay_beyond, pay_what_is_rolled_back, with_an_archive
from rigs.mirrors import await_mirror, await_saved
from rigs.service import LONG, expect, require, sealed_ends, within

# Seconds between the snapshots that a mirror saves. It deletes no file that follows the last one.
SAVE_EVERY = 60


def let_it_trim(service):
    """Pays until the mirror has deleted a file that it began after this call."""
    service.pay(2000)
    await_mirror(service)
    await_saved(service, 0)
    newest = max(service.data("mirror1").glob("ledger/*.segment"))

    def is_gone():
        service.pay(1000)
        return not newest.exists()

    require(within(SAVE_EVERY + LONG, is_gone), "the mirror deletes nothing")


def expect_kept(service, count):
    data = service.data("mirror1")
    is_named = within(LONG, lambda: lost(data)[0].names("forked") or lost(data)[1] >= count)
    service.stop("mirror1")
    held = copies(data, "only-here")
    expect(held >= count, f"the {count} payments that the mirror alone has", held)
    expect(is_named, "`kedge lost` to name them", lost(data)[0])


@pytest.mark.parametrize("is_recovered", [False, True])
def test_what_the_replicas_cannot_compare_for_a_while_is_kept(site, is_recovered):
    service, archive = with_an_archive(site, disk_budget="1MB")
    roll_back = pay_what_is_rolled_back(site, service, archive, 510)
    service.stop("mirror1")
    roll_back()
    pay_beyond(service, 5000, lambda: min(sealed_ends(service.data(ONE)), default=0) > 5000)
    if is_recovered:
        require((recovery := service.recover_as_advised()).ok, recovery)
    # Only the archive has the segment in which the mirror's log ends, and it cannot be read.
    segment = min(archive.glob("ledger/*.segment"))
    sound = segment.read_bytes()
    segment.write_bytes(bytes(len(sound)))
    give_the_certificate(service, "mirror1")
    let_it_trim(service)
    data = service.data("mirror1")
    require(not lost(data)[0].names("forked") and not lost(data)[1], "it could compare")
    is_doubted = not lost(data)[0].ok
    segment.write_bytes(sound)
    require(within(LONG, lambda: service.status(ONE)["unarchived"] == 0), "it is not mended")
    let_it_trim(service)
    expect_kept(service, 510)
    expect(is_doubted, "`kedge lost` to fail until it has compared", "exit 0")


def test_a_mirror_that_was_cut_off_through_a_rollback_keeps_what_that_took(site):
    service, archive = with_an_archive(site)
    let_it_trim(service)
    roll_back = pay_what_is_rolled_back(site, service, archive, 510)
    service.signal(signal.SIGSTOP, "mirror1")
    roll_back()
    pay_beyond(service, service.seqno + 3000)
    # Its backlog then begins beyond the mirror's log.
    service.stop(ONE)
    service.start(ONE)
    service.signal(signal.SIGCONT, "mirror1")
    let_it_trim(service)
    expect_kept(service, 510)


def test_the_files_after_the_one_that_forked_are_kept_too(site):
    service, archive = with_an_archive(site)
    roll_back = pay_what_is_rolled_back(site, service, archive, 0)
    # An archive that is away keeps the mirror from deleting what it is about to lose.
    service.signal(signal.SIGSTOP, ONE)  # Or it could make the folder anew in between.
    archive.rename(away := site.dir / "away")
    archive.touch()
    service.signal(signal.SIGCONT, ONE)
    service.pay(3500, "only-here")
    await_mirror(service)
    service.stop("mirror1")
    held = copies(service.data("mirror1") / "ledger", "only-here")
    require(held == 3500, f"the mirror holds {held}")
    archive.unlink()
    away.rename(archive)
    roll_back()
    service.paid -= 3500
    service.start("mirror1")
    await_mirror(service)
    # Nothing shows when it has made its first comparison. The test passes either way, but only then
    # is the fork all that is left to show it the later files.
    time.sleep(4)
    # Segments now end at other seqnos, so no new file takes the name of a lost one.
    for _ in range(40):
        service.pay(111)
    let_it_trim(service)
    expect_kept(service, 3500)


def test_a_block_of_the_other_history_is_not_added_to_the_lost_one(site):
    """The mirror runs throughout, and the replica pays just as much again, in as many entries."""
    service, archive = with_an_archive(site)
    roll_back = pay_what_is_rolled_back(site, service, archive, 500)
    service.signal(signal.SIGSTOP, "mirror1")
    roll_back()
    service.pay(500)
    service.pay(250, "other")
    require(within(LONG, lambda: service.status(ONE)["unarchived"] == 0), "not archived")
    service.signal(signal.SIGCONT, "mirror1")
    require(within(LONG, lambda: service.status("mirror1").get("alarms")), "it saw no fork")
    let_it_trim(service)
    expect_kept(service, 500)
    files = [file.read_bytes() for file in service.data("mirror1").glob("set-aside/*.segment.*")]
    is_mixed = any(b"only-here" in file and b"other" in file for file in files)
    expect(not is_mixed, "each file to hold one history", "both in one")


@pytest.mark.parametrize("is_open", [False, True])
def test_a_restarted_mirror_does_not_pass_a_log_that_it_has_not_compared(site, is_open):
    """Nothing is paid after the rollback, so no entry contradicts the mirror's."""
    service, archive = with_an_archive(site)
    roll_back = pay_what_is_rolled_back(site, service, archive, 510)
    service.stop("mirror1")
    roll_back()
    if not is_open:
        service.stop(ONE)
    service.start("mirror1")
    data = service.data("mirror1")
    expect(within(LONG, lambda: lost(data)[0].names("may not be all")), "a doubt", lost(data)[0])
    expect(not within(8, lambda: lost(data)[0].ok), "the doubt to last", "exit 0")


def test_a_restarted_mirror_that_has_lost_nothing_passes(site):
    service, _ = with_an_archive(site)
    await_mirror(service)
    service.stop()
    service.start("mirror1")
    data = service.data("mirror1")
    expect(within(LONG, lambda: not lost(data)[0].ok), "a doubt while it is alone", "exit 0")
    service.start(ONE)
    expect(within(LONG, lambda: lost(data)[0].ok), "it to compare its log", lost(data)[0])


def test_a_recovery_does_not_settle_what_nobody_could_compare(site):
    service, archive = with_an_archive(site, disk_budget="1MB")
    roll_back = pay_what_is_rolled_back(site, service, archive, 510)
    service.stop("mirror1")
    roll_back()
    pay_beyond(service, 5000, lambda: min(sealed_ends(service.data(ONE)), default=0) > 5000)
    segment = min(archive.glob("ledger/*.segment"))
    segment.write_bytes(bytes(segment.stat().st_size))
    service.start("mirror1")
    service.pay(2000)
    await_mirror(service)
    service.stop("mirror1")
    require((recovery := service.recover_as_advised()).ok, recovery)
    give_the_certificate(service, "mirror1")
    data = service.data("mirror1")
    require(within(LONG, lambda: list(data.glob("set-aside/*.segment.*"))), "nothing was set aside")
    expect(not within(5, lambda: lost(data)[0].ok), "a lasting doubt", "exit 0")
    expect(lost(data)[0].names("may not be all"), "it to be named", lost(data)[0])


def test_a_mirror_that_ran_throughout_does_not_pass_what_a_rollback_took(site):
    service, archive = with_an_archive(site)
    roll_back, data = pay_what_is_rolled_back(site, service, archive, 510), service.data("mirror1")
    # The test passes either way, but shows something only once the first comparison is over.
    time.sleep(4)
    roll_back()
    expect(within(LONG, lambda: not lost(data)[0].ok), "a doubt", "exit 0")
    expect(not within(5, lambda: lost(data)[0].ok), "the doubt to last", "exit 0")
