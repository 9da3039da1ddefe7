"""A notice that is there and cannot be decoded does not count as none."""

import shutil

from rigs.archives import archived_service, pay_into_archive
from rigs.identities import NEW, answering
from rigs.mirrors import rot
from rigs.service import LONG, THREE, expect, require, within


def expect_to_wait_for(service, notice):
    def is_named():
        expect(not answering(service), "no answer under an identity that may have ended", "one")
        return any(notice.name in (service.status(name).get("message") or "") for name in THREE)

    service.start(*THREE)
    expect(within(LONG, is_named), "a status that names the file", service.status("replica1"))


def test_a_rotted_notice_keeps_lost_replicas_closed(site):
    service, archive = archived_service(site)
    pay_into_archive(service, 10)
    service.kill()
    old = shutil.copy(service.identity, site.dir / "old.pem")
    service.prepare(*NEW)
    service.start(*NEW)
    require((done := service.recover_as_advised("--onto", ",".join(NEW))).ok, done)
    notices = within(LONG, lambda: list(archive.glob("kedge-archive-ended-*")))
    require(notices, "no notice")
    service.kill(*NEW)
    rot(notices[0])
    service.identity = old
    expect_to_wait_for(service, notices[0])


def test_junk_in_a_notices_place_holds_a_restart_up_until_it_is_deleted(site):
    service, archive = archived_service(site)
    pay_into_archive(service, 10)
    identity = within(LONG, lambda: service.status("replica1").get("fingerprint"))
    service.kill()
    (junk := archive / f"kedge-archive-ended-{identity}").touch()
    expect_to_wait_for(service, junk)
    junk.unlink()
    expect(service.try_to_pay(), "a payment", service.status("replica1"))
