"""Without keepers, replicas that all start again reopen only once their archive has answered."""

import shutil
import time

import pytest

from rigs.bucket import Bucket
from rigs.identities import NEW, answering
from rigs.service import LONG, THREE, expect, kedge, require, within


def slow_down(monkeypatch):
    answer = Bucket.do_GET
    monkeypatch.setattr(Bucket, "do_GET", lambda call: time.sleep(1.5) or answer(call))


def archived(site, archive):
    service = site.service(archive=archive)
    service.pay(10)
    require(within(LONG, service.is_archived), "nothing is archived")
    return service


def test_a_slow_archive_does_not_hide_a_notice(site, bucket, monkeypatch):
    service = archived(site, "s3://b/p")
    service.kill()
    old = shutil.copy(service.identity, site.dir / "old.pem")
    service.prepare(*NEW)
    service.start(*NEW)
    require((done := service.recover_as_advised("--onto", ",".join(NEW))).ok, done)
    require(within(LONG, lambda: any("ended" in key for key in list(bucket.objects))), "no notice")
    service.kill(*NEW)
    service.identity = old
    slow_down(monkeypatch)
    service.start(*THREE)

    def has_ended():
        expect(not answering(service), "no answer under the ended identity", "one")
        return any("has gone on as" in service.log(name) for name in THREE)

    expect(within(LONG, has_ended), "the notice to be heeded", service.status("replica1"))


def test_a_slow_archive_only_delays_a_restart(site, bucket, monkeypatch):
    service = archived(site, "s3://b/p")
    service.kill()
    slow_down(monkeypatch)
    service.start()
    service.pay(1)
    assert service.balance() == 11


@pytest.mark.parametrize("way_on", ["it returns", "archive init", "a recovery"])
def test_a_restart_without_the_archive_says_what_ends_its_wait(site, way_on):
    (archive := site.dir / "archive").mkdir()
    service = archived(site, archive)
    service.kill()
    away = archive.rename(site.dir / "away")
    archive.mkdir()
    service.start()
    says_why = within(LONG, lambda: any("no keepers, so" in str(service.status(n)) for n in THREE))
    expect(says_why and not answering(service), "a wait", service.status("replica1"))
    if way_on == "it returns":
        away.replace(archive)
    elif way_on == "archive init":
        assert kedge("archive", "init", "--archive", archive, "--identity", service.identity).ok
    else:
        assert service.recover("--without-archive", "--disks-intact").ok
    service.pay(1)
    assert service.balance() == 11
