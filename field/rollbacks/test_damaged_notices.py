"""A notice that is there and cannot be decoded."""

import shutil

from rigs.archives import archived_service, pay_into_archive
from rigs.identities import NEW, answering, bring_back
from rigs.mirrors import rot
from rigs.service import LONG, THREE, expect, known_issue, require, within


@known_issue("lost replicas that return with their keepers take a damaged notice for none")
def test_a_rotted_notice_keeps_lost_replicas_closed(site):
    service, archive = archived_service(site)
    pay_into_archive(service, 10)
    service.kill()
    service.lose_keepers()
    old = shutil.copy(service.identity, site.dir / "old.pem")
    service.prepare(*NEW)
    service.start(*NEW)
    require((done := service.recover_as_advised("--onto", ",".join(NEW))).ok, done)
    notices = within(LONG, lambda: list(archive.glob("kedge-archive-ended-*")))
    require(notices, "no notice")
    service.kill(*NEW, *service.keepers)
    service.identity = old

    rot(notices[0])
    bring_back(service, *THREE)

    def is_named():
        expect(not answering(service), "no answer under an identity that may have ended", "one")
        return any(notices[0].name in (service.status(it).get("message") or "") for it in THREE)

    expect(within(LONG, is_named), "a status that names the file", service.status("replica1"))


def test_junk_in_a_notices_place_holds_no_restart_up(site):
    service, archive = archived_service(site)
    pay_into_archive(service, 10)
    identity = within(LONG, lambda: service.status("replica1").get("fingerprint"))
    service.kill()

    (archive / f"kedge-archive-ended-{identity}").touch()
    service.start()
    expect(service.try_to_pay(), "a payment", service.status("replica1"))
