"""A mirror answers only from the service's own history."""

import pytest

from rigs.mirrors import await_mirror, mirrored, shown
from rigs.operators import take_images
from rigs.service import LONG, THREE, expect, require, within


@pytest.mark.parametrize("paid_since", [50, 100])
def test_a_mirror_does_not_answer_from_a_history_that_the_service_has_lost(site, paid_since):
    """With 100, the two histories end at the same seqno."""
    service = mirrored(site)
    service.stop(*(holders := (*THREE, *service.keepers)))
    put_back = take_images(service, *holders)
    service.start()
    service.pay(100)
    await_mirror(service)
    service.kill(*holders)
    put_back()
    service.start()
    back = {"from": "B", "to": "A", "amount": 1, "currency": "EUR"}
    request = {"channel": "back", "sequence": 1, "payments": [back] * paid_since}
    require(service.ask("/v1/payments", request, seconds=LONG)[0] == 200, "a payment failed")

    def has_noticed():
        balance = shown(service)
        expect(balance in (None, -paid_since), "the service's balance, or none", balance)
        return any("rolled back" in alarm for alarm in service.status("mirror1").get("alarms", []))

    expect(within(LONG, has_noticed), "an alarm", service.status("mirror1"))


def test_a_mirror_that_starts_first_from_a_lost_snapshot_raises_the_alarm(site):
    service = mirrored(site)
    data = service.data("mirror1")
    service.pay(1)
    service.stop(*(holders := (*THREE, *service.keepers)))
    put_back = take_images(service, *holders)
    service.start()
    service.pay(1500)
    await_mirror(service)
    is_saved = within(LONG, lambda: any(int(it.stem) > 500 for it in data.glob("*/*.snapshot")))
    require(is_saved, "the mirror has saved no snapshot")
    service.stop()
    service.start("mirror1")
    require(within(LONG, lambda: service.status("mirror1").get("commit")), "it loaded no snapshot")
    put_back()
    service.start()

    is_said = within(LONG, lambda: "rolled back" in str(service.status("mirror1").get("alarms")))
    expect(is_said, "an alarm", service.status("mirror1"))
    assert within(LONG, lambda: shown(service)) == 1
    service.stop("mirror1")
    service.start("mirror1")
    assert within(LONG, lambda: shown(service) == 1)
