"""A dry run that has heard from no machine waits for them."""

from signal import SIGCONT, SIGSTOP
from threading import Timer

from rigs.mirrors import await_mirror
from rigs.service import expect


def test_a_quick_mirror_does_not_make_every_machine_dark(site):
    service = site.service(names=["replica1", "mirror1"])
    service.pay(1)
    await_mirror(service)
    service.signal(SIGSTOP, "replica1")
    (waking := Timer(2, service.signal, (SIGCONT, "replica1"))).start()
    dry_run = service.recover("--dry-run")
    waking.join()
    expect(not dry_run.names("0 machines answered"), "the replica's answer", dry_run)
