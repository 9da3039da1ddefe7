"""A dry run that has heard from no machine waits for them."""

from signal import SIGCONT, SIGSTOP
from threading import Timer

import pytest

from rigs.mirrors import await_mirror
from rigs.service import expect


@pytest.mark.parametrize("keepers", ["run", "are lost"])
def test_quick_mirrors_and_keepers_do_not_make_every_machine_dark(site, keepers):
    service = site.service(names=["replica1", "mirror1"])
    service.pay(1)
    await_mirror(service)
    if keepers == "are lost":
        service.lose_keepers()
        service.add_empty_keepers()
    service.signal(SIGSTOP, "replica1")
    (waking := Timer(2, service.signal, (SIGCONT, "replica1"))).start()
    dry_run = service.recover("--dry-run")
    waking.join()
    is_heard = dry_run.ok or dry_run.json["error"].get("last") == service.seqno
    expect(is_heard, "the replica's answer", dry_run)
