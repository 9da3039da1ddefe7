"""A recovery never takes an archive that is slow, lags or fails for one that holds no more."""

import shutil
import time

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.bucket_gateways import no_fault, two_gateways
from rigs.disasters import expect_nothing_lost
from rigs.operators import code, kept, loss_after
from rigs.service import THREE, empty, expect, kedge

LARGE = {"snapshot_every": 200_000}


def roll_back_whole_machines(site, service):
    """The keepers are lost, and only the archive has the last 300 payments."""
    pay_into_archive(service, 10)
    service.kill()
    images = shutil.copytree(service.office / "nodes", site.dir / "images")
    service.start()
    pay_into_archive(service, 300)
    service.kill()
    shutil.rmtree(service.office / "nodes")
    images.rename(service.office / "nodes")
    service.lose_keepers()


def test_a_slow_archive_is_heard_out_although_every_disk_is_there(site):
    gateways = two_gateways(site)
    service = site.service(archive="s3://b/p", **LARGE)
    roll_back_whole_machines(site, service)
    service.start(flags=["--hold"])
    for gateway in gateways:
        gateway.fault = lambda path: time.sleep(3 * ("prefix=p/unsealed" in path))
    offer = service.recover_as_advised("--dry-run")
    expect(offer.json.get("seqno") == service.seqno, "the archive's payments", offer)


def test_no_loss_is_offered_while_the_archive_is_unread(site):
    service, archive = archived_service(site, **LARGE)
    roll_back_whole_machines(site, service)
    empty(archive)
    service.start(flags=["--hold"])
    refused = service.recover()
    expect(code(refused) == "archive_unread", "archive_unread", refused)
    recovery = service.recover_as_advised("--without-archive")
    expect(recovery.ok and loss_after(recovery), "a recorded loss", recovery.text)
    assert kept(service) == 10


def test_a_recovery_through_the_keepers_needs_no_archive(site):
    service, archive = archived_service(site, **LARGE)
    pay_into_archive(service, 10)
    archive.rename(site.dir / "away")
    expect_nothing_lost(service, service.recover())


def lose_all_while_one_lags(site, lagging):
    """The gateway lacks the last 400 payments. Gives the service, and the files that it lacks."""
    service = site.service(archive="s3://b/p", **LARGE)
    pay_into_archive(service, 10)
    earlier = dict(lagging.objects)
    pay_into_archive(service, 400)
    service.kill()
    service.lose_keepers()
    newest, lagging.objects = set(lagging.objects) - set(earlier), earlier
    for name in THREE:
        empty(service.data(name))
    service.start()
    return service, newest


def expect_all_kept(service, *flags):
    recovery = service.recover_as_advised(*flags)
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)


@pytest.mark.parametrize("lagging", [0, 1])
def test_a_gateway_that_lags_hides_no_payment(site, lagging):
    service, _ = lose_all_while_one_lags(site, two_gateways(site)[lagging])
    expect_all_kept(service)


def test_one_busy_moment_does_not_make_the_others_404_count(site):
    lacking, busy = two_gateways(site)
    service, newest = lose_all_while_one_lags(site, lacking)
    lacking.objects, asked = busy.objects, set()
    lacking.fault = lambda path: path[3:] in newest and (404, "NoSuchKey")

    def refuse_once(path):
        is_first = path[3:] in newest and path not in asked
        asked.add(path)
        return is_first and (503, "SlowDown")

    busy.fault = refuse_once
    expect_all_kept(service)


@pytest.mark.parametrize("refusal", [(400, "Broken"), (403, "AccessDenied")])
def test_no_loss_is_named_while_the_gateway_that_has_more_is_down(site, refusal):
    lagging, down = two_gateways(site)
    service, _ = lose_all_while_one_lags(site, lagging)
    down.fault = lambda _: refusal
    drill = kedge("rehearse", "--archive", "s3://b/p", "--identity", service.identity)
    for refused in service.recover_as_advised(), drill:
        expect(code(refused) == "archive_unread", "archive_unread", refused)
        assert refused.names(refusal[1]), refused.text
    down.fault = no_fault
    expect_all_kept(service)


def test_going_on_without_one_gateway_keeps_what_the_other_has(site):
    lost, _ = two_gateways(site)
    service, _ = lose_all_while_one_lags(site, lost)
    lost.fault = lambda _: (400, "Broken")
    expect_all_kept(service, "--without-archive")


def test_a_file_that_cannot_be_looked_at_does_not_drop_out_of_its_folder(site):
    service, archive = archived_service(site, **LARGE)
    pay_into_archive(service, 10)
    earlier = set(runs(archive))
    pay_into_archive(service, 400)
    service.kill()
    for run in set(runs(archive)) - earlier:
        run.unlink()
        run.symlink_to("x" * 300)  # An error that even root gets.
    drill = kedge("rehearse", "--archive", archive, "--identity", service.identity)
    expect(code(drill) == "archive_unread", "archive_unread", drill)
