"""A recovery takes the branch that its refusal offered."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import pytest

from keepers.test_rival_tails import branch_on_two_keepers, has_paid
from rigs.disasters import lose_everything
from rigs.keepers import holders, payment
from rigs.operators import code
from rigs.service import KEEPERS, LONG, expect, require, within


@pytest.mark.parametrize("archive", ["stays", "goes"])
def test_the_offer_holds_whether_or_not_the_archive_can_still_be_read(isolated_site, archive):
    store = isolated_site.dir / "archive"
    service, clone = branch_on_two_keepers(isolated_site, archive=store)
    service.kill("replica1")
    service.signal(SIGSTOP, *KEEPERS[:2])
    clone.start()
    require(clone.balance() == 0, "the clone does not answer")

    # The last keeper holds the payment, and never hears that it was released.
    service.signal(SIGSTOP, *KEEPERS[2:4])
    with ThreadPoolExecutor(1) as pool:
        paying = pool.submit(clone.call, "replica1", "/v1/payments", payment("acknowledged"))
        require(within(LONG, lambda: KEEPERS[4] in holders(service, "acknowledged")), "not held")
        others = *clone.ports_of("replica1"), *service.ports_of(*KEEPERS[2:4])
        time.sleep(0.2)  # For its answer to leave.
        isolated_site.network.cut(service.ports_of(KEEPERS[4]), others)
        service.signal(SIGCONT, *KEEPERS[2:4])
    require(paying.result()[0] == 200, paying.result())
    require(within(LONG, lambda: clone.status("replica1").get("unarchived") == 0), "not archived")
    clone.kill()
    service.kill(*KEEPERS[2:4])
    service.signal(SIGCONT, *KEEPERS[:2])
    lose_everything(service)

    if archive == "goes":
        away = store.rename(store.with_name("unmounted"))
        unread = service.recover("--dry-run")
        expect(code(unread) == "archive_unread", "no offer of the other branch", unread)
        assert unread.names("rival histories") and not unread.names("--accept-loss-after")
        blind = service.recover("--dry-run", "--without-archive")
        assert blind.names("--accept-loss-after"), blind
        away.rename(store)
    refusal = service.recover("--dry-run")
    offer = re.search(r"history of keeper5 with ((?:--[\w-]+ [\w:]+ ?)+)", refusal.text)
    require(offer, refusal)
    if archive == "goes":
        store.rename(store.with_name("elsewhere"))
    recovery = service.recover(*offer[1].split())
    expect(not recovery.ok or has_paid(service, "acknowledged"), "the offered branch", recovery)
