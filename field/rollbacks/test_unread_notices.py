"""An archive that is slow or away holds up no restart, and its notice counts once it is read."""

import shutil
import threading
import time

from rigs.bucket import Bucket
from rigs.identities import NEW, answering, bring_back, expect_to_hear_of_the_end
from rigs.service import LONG, THREE, expect, known_issue, require, within


def slow_down(monkeypatch):
    answer = Bucket.do_GET
    monkeypatch.setattr(Bucket, "do_GET", lambda call: time.sleep(1.5) or answer(call))


def archived(site, archive):
    service = site.service(archive=archive)
    service.pay(10)
    require(within(LONG, service.is_archived), "nothing is archived")
    return service


def recovered_elsewhere(site, bucket):
    service = archived(site, "s3://b/p")
    service.kill()
    service.lose_keepers()
    old = shutil.copy(service.identity, site.dir / "old.pem")
    service.prepare(*NEW)
    service.start(*NEW)
    require((done := service.recover_as_advised("--onto", ",".join(NEW))).ok, done)
    require(within(LONG, lambda: any("ended" in key for key in list(bucket.objects))), "no notice")
    service.kill(*NEW, *service.keepers)
    service.identity = old
    return service


def test_a_slow_archive_does_not_hide_a_notice(site, bucket, monkeypatch):
    service = recovered_elsewhere(site, bucket)
    slow_down(monkeypatch)
    bring_back(service, *THREE)
    expect_to_hear_of_the_end(service)


@known_issue("lost replicas that return with their keepers serve until they have read the notice")
def test_lost_replicas_stay_closed_until_a_slow_archive_has_answered(site, bucket, monkeypatch):
    service, answer, is_over = recovered_elsewhere(site, bucket), Bucket.do_GET, threading.Event()
    site.callback(is_over.set)
    monkeypatch.setattr(Bucket, "do_GET", lambda call: is_over.wait() and answer(call))
    bring_back(service, *THREE)
    stale = within(LONG, lambda: answering(service))
    expect(not stale, "no answer under the ended identity", stale)
    is_over.set()
    expect_to_hear_of_the_end(service)


def test_a_slow_archive_only_delays_a_restart(site, bucket, monkeypatch):
    service = archived(site, "s3://b/p")
    service.kill()
    slow_down(monkeypatch)
    service.start()
    service.pay(1)
    assert service.balance() == 11


def test_a_restart_does_not_wait_for_an_archive_that_is_away(site):
    (archive := site.dir / "archive").mkdir()
    service = archived(site, archive)
    service.kill()
    archive.rename(site.dir / "away")
    archive.mkdir()
    service.start()
    service.pay(1)
    assert service.balance() == 11
