"""The service is recovered onto machines that the old replicas never knew, and those run again."""

import shutil
import signal

import pytest
from bank_programs import APPROVALS, recover_approved
from outages import lose_disks
from rig import LONG, THREE, expect, known_issue, require, within

NEW = ("spare1", "spare2", "spare3")
# A roll call that may be held at all is over in about a second.
WATCH = 6
TWO_OPERATORS = {"operators": 3, "operators_needed": 2}


def archived_service(site, **settings):
    archive = site.dir / "archive"
    archive.mkdir()
    service = site.service(archive=archive, **settings)
    service.pay(100)
    require(within(LONG, service.is_archived), "nothing is archived")
    service.prepare(*NEW)
    service.start(*NEW)
    return service, archive


def notices(archive):
    return list(archive.glob("kedge-archive-ended-*"))


def recover_elsewhere(service, archive, is_approved=False):
    """Leaves the rig with the old certificate."""
    old = shutil.copy(service.identity, archive.parent / "old.pem")
    onto = ("--onto", ",".join(NEW))
    if is_approved:
        recover_approved(service, "--accept-loss", *onto)
    else:
        require(service.recover_as_advised(*onto).ok, "no recovery")
    require(within(LONG, lambda: service.status("spare1").get("opening_archived")), "no opening")
    within(LONG, lambda: notices(archive))
    service.identity = old


def answering(service):
    return [name for name in THREE if service.call(name, "/v1/accounts/B")[0] == 200]


@pytest.mark.parametrize("settings", [{}, TWO_OPERATORS, APPROVALS], ids=["one", "two", "followed"])
def test_lost_replicas_stay_shut_after_a_recovery_from_the_archive_alone(site, settings):
    service, archive = archived_service(site, **settings)
    service.kill(*THREE)
    recover_elsewhere(service, archive, is_approved=bool(settings))
    service.kill(*NEW)

    service.start(*THREE)
    stale = within(WATCH, lambda: answering(service))
    expect(not stale, "no answer under the ended identity", stale)
    assert within(LONG, lambda: all(service.status(n).get("state") == "recovering" for n in THREE))
    assert not (archive / "kedge-archive-conflict").exists()


@known_issue(
    "lost replicas reopen if they reach neither a listed node that went on nor the archive"
)
def test_lost_replicas_stay_shut_although_they_cannot_read_the_archive(site):
    service, archive = archived_service(site)
    service.kill(*THREE)
    recover_elsewhere(service, archive)
    archive.rename(site.dir / "out-of-reach")
    service.start(*THREE)
    stale = within(WATCH, lambda: answering(service))
    expect(not stale, "no answer under the ended identity", stale)


@known_issue("a second loss, before the archive is back, displaces the first recovery's notice")
def test_a_notice_outlasts_a_second_loss_while_the_archive_is_away(site):
    service, archive = archived_service(site)
    first = service.status("replica1")["fingerprint"]
    service.kill()
    archive.rename(site.dir / "away")
    shutil.copytree(site.dir / "away", service.data("spare1"), dirs_exist_ok=True)
    service.start(*NEW)
    flags = ("--onto", ",".join(NEW), "--without-archive")
    require(service.recover_as_advised(*flags).ok, "no recovery")
    service.pay(1)
    require(within(LONG, lambda: service.is_current("spare1")), "spare1 lags")
    lose_disks(service, *NEW[1:])
    require(service.recover_as_advised(*flags).ok, "no second recovery")

    shutil.rmtree(archive, ignore_errors=True)
    (site.dir / "away").rename(archive)
    require(within(LONG, lambda: notices(archive)), "no notice at all")
    is_posted = within(WATCH, (archive / f"kedge-archive-ended-{first}").exists)
    expect(is_posted, "the first identity's notice", notices(archive))


def test_replicas_that_were_only_out_of_reach_stop_by_themselves(site):
    service, archive = archived_service(site)
    service.signal(signal.SIGSTOP, *THREE)
    recover_elsewhere(service, archive)
    service.signal(signal.SIGCONT, *THREE)

    def is_fenced(name):
        return service.status(name).get("state") == "recovering"

    stopped = within(LONG, lambda: sum(map(is_fenced, THREE)) >= 2)
    expect(stopped, "the ended identity to stop", answering(service))


def test_a_notice_that_leaves_the_archive_is_put_back(site):
    service, archive = archived_service(site)
    service.kill(*THREE)
    recover_elsewhere(service, archive)
    for _ in range(2):
        notices(archive)[0].unlink()
        expect(within(LONG, lambda: notices(archive)), "the notice", "none")


def test_a_recovery_that_fences_the_replicas_leaves_no_notice(site):
    """Or copies of them that practised one, with the real archive, would end the real service."""
    service, archive = archived_service(site)
    require(service.recover("--onto", ",".join(THREE)).ok, "no recovery")
    require(within(LONG, lambda: service.status("replica1").get("opening_archived")), "no opening")
    expect(not within(WATCH, lambda: notices(archive)), "no notice", notices(archive))


def test_neither_a_drill_nor_another_services_notice_keeps_replicas_from_reopening(site):
    service, archive = archived_service(site)
    drill = service.recover_as_advised("--drill", "--onto", ",".join(NEW))
    require(drill.ok, f"drill: {drill}")

    elsewhere = site.dir / "elsewhere"
    elsewhere.mkdir()
    other = site.service("other", archive=elsewhere)
    require(within(LONG, other.is_archived), "nothing is archived")
    lose_disks(other, *THREE)
    require(other.recover_as_advised().ok and within(LONG, lambda: notices(elsewhere)), "no notice")
    assert not notices(archive)
    own = service.status("replica1")["fingerprint"]
    shutil.copy(notices(elsewhere)[0], archive / f"kedge-archive-ended-{own}")

    service.kill(*THREE)
    service.start(*THREE)
    assert service.try_to_pay(seconds=LONG)
