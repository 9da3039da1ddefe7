"""A clone has written to the real archive."""

import shutil

from network import private_network
from operators import await_archive, kept, settle
from outages import lose_disks, repeat_until_done
from rig import LONG, THREE, expect, kedge, known_issue, require, within


def after_a_clone(site, payments):
    store = site.dir / "store"
    store.mkdir()
    service = site.service(archive=store)
    service.pay(1500)
    settle(service)
    await_archive(service)
    service.kill()
    copy = shutil.copytree(service.office, site.dir / "clone")
    service.start()
    settle(service)
    clone = site.machines(copy, THREE)
    clone.ports, clone.requests = service.ports, 100
    with private_network():
        clone.start()
        clone.pay(payments, "TEST")
        require(within(LONG, (store / "kedge-archive-conflict").exists), "no note")
        clone.kill()
    return service


def test_the_real_archive_is_not_passed_over_for_an_older_backup(isolated_site):
    service, backup = after_a_clone(isolated_site, 1), isolated_site.dir / "backup"
    service.pay(1000)
    settle(service)
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    service.pay(2200)
    settle(service)
    await_archive(service)
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)


@known_issue("after `archive init`, a clone's payments become real if the service has been idle")
def test_a_clones_payments_stay_out_after_the_documented_remedy(isolated_site):
    service, store = after_a_clone(isolated_site, 200), isolated_site.dir / "store"
    done = kedge("archive", "init", "--archive", store, "--identity", service.identity)
    require(done.ok, done)
    within(20, lambda: not service.alarms())
    lose_disks(service, *THREE[1:])
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)
