"""A bank that slept through many recoveries catches up at about the cost of one."""

import socket
from contextlib import suppress

from rigs.bank_programs import APPROVALS, Desk, go_back_to, image_of, running
from rigs.service import LONG, require

RECOVERIES = 7


def test_a_url_is_not_called_again_for_each_recovery_that_a_bank_slept_through(site):
    service = site.service(**APPROVALS)
    desk = Desk(service, site.dir / "desk")
    dark = site.enter_context(socket.socket())
    dark.bind(("127.0.0.1", 0))
    desk.urls.append(f"https://127.0.0.1:{dark.getsockname()[1]}")
    bank = running(site, desk, timeout=LONG)
    for number in range(RECOVERIES):
        go_back_to(service, image_of(service, site.dir / f"image{number}"))
    service.pay(1)
    require(service.opens(LONG), "the replicas are not level")

    dark.listen()
    assert bank.account("B").balance == 2
    bank.close()
    dark.setblocking(False)
    calls = 0
    with suppress(BlockingIOError):
        while True:
            dark.accept()[0].close()
            calls += 1
    assert 0 < calls < RECOVERIES
