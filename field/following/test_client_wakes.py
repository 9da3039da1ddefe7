"""A bank that slept through many recoveries catches up at about the cost of one."""

import socket
from contextlib import suppress

from rigs.bank_programs import APPROVALS, Desk, go_back_to, image_of
from rigs.service import LONG, require

RECOVERIES = 7


def test_a_url_is_not_called_again_for_each_recovery_that_a_bank_slept_through(site):
    service = site.service(**APPROVALS)
    desk = Desk(service, site.dir / "desk")
    require(desk.pay("python") == "settled", "no payment")
    for number in range(RECOVERIES):
        go_back_to(service, image_of(service, site.dir / f"image{number}"))
    service.pay(1)
    require(service.opens(LONG), "the replicas are not level")

    with socket.create_server(("127.0.0.1", 0)) as dark:
        desk.urls.append(f"https://127.0.0.1:{dark.getsockname()[1]}")
        with desk.client(timeout=LONG) as bank:
            assert bank.account("B").balance == 2
        dark.setblocking(False)
        calls = 0
        with suppress(BlockingIOError):
            while True:
                dark.accept()[0].close()
                calls += 1
    assert desk.identity.read_text() == service.identity.read_text()
    assert 0 < calls < RECOVERIES
