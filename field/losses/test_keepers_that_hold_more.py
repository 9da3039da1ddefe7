"""After a last resort, a keeper's disk turns up with the only copy of acknowledged payments."""

import shutil

from rigs.disasters import destroy
from rigs.guarded import describe, pay, recover, start
from rigs.losses import give_the_certificate, lost
from rigs.service import LONG, empty, expect, kedge, known_issue, require, within

CLEAN = "spare7", "spare8", "spare9", "keeper7", "keeper8", "keeper9"
LAST_RESORT = "--without-keepers", "--accept-loss", "--without-archive"
PATIENCE = 10


def pay_after_a_backup(site):
    """All nodes then die, with one request of 30 payments that the backup lacks."""
    service, backup = start(site), site.dir / "backup"
    service.pay(5)
    require(service.opens(), "a node lags")
    require((made := kedge("backup", "--data", service.data("replica2"), "--to", backup)).ok, made)
    pay(service, "lost", 30)
    service.seqno += 30
    require(service.opens(), "a node lags")
    service.kill()
    return service, backup


@known_issue("a keeper that is no longer listed never compares its log", always=False)
def test_lost_lists_them_or_fails(site):
    service, backup = pay_after_a_backup(site)
    service.names.remove("keeper1")
    destroy(service, *service.names)
    describe(service, add=CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start()
    require((done := recover(service, *LAST_RESORT)).ok, done)

    data = service.data("keeper1")
    held = lost(data, "--after", done.json["seqno"], "--recovery", service.office)
    require(held[1] == 30, f"the disk does not have them: {held}")
    give_the_certificate(service, "keeper1")
    within(PATIENCE, lambda: lost(data)[1])
    listing, count = lost(data)
    expect(count == 30 or not listing.ok, "30 payments, or a failure", listing.text)


@known_issue("a block counts as committed only if a later one signs it", always=False)
def test_a_keeper_that_returns_with_one_more_block_raises_an_alarm(site):
    service, backup = pay_after_a_backup(site)
    data = service.data("keeper1")
    disk = shutil.copytree(data, site.dir / "disk")
    for name in service.names:
        empty(service.data(name))
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start()
    service.seqno = 0
    require((done := recover(service, *LAST_RESORT)).ok and service.opens(), done)

    service.stop("keeper1")
    empty(data)
    shutil.copytree(disk, data, dirs_exist_ok=True)
    service.start("keeper1")
    require(within(LONG, lambda: lost(data)[1] == 30), "it has not set them aside")
    is_raised = within(PATIENCE, lambda: any("kedge lost" in it for it in service.alarms()))
    expect(is_raised, "an alarm", service.alarms())
