"""Payments on channels need no run of ids, so they go on while keepers load theirs."""

import pytest

from ids.test_blind_keepers import pay, with_old_ids
from rigs.disks import hold_back_runs
from rigs.ids import request
from rigs.service import KEEPERS, UNLIKELY_ANSWER, expect, known_issue, require

STUCK = known_issue(
    "an id that was booked while the keepers were down holds up every payment", always=False
)
PATIENCE = 20


@pytest.mark.parametrize("meanwhile", [[], pytest.param(["new"], marks=STUCK)], ids=["idle", "id"])
def test_a_channel_pays_before_the_keepers_have_their_runs(site, meanwhile):
    service = with_old_ids(site)
    leader, hold = service.leader(), hold_back_runs(site, service, *KEEPERS)
    service.kill(*KEEPERS)
    if meanwhile:
        service.call(leader, "/v1/payments", request(meanwhile), timeout=UNLIKELY_ANSWER)
    service.start(*KEEPERS)
    service.await_keepers()
    has_paid = service.try_to_pay(seconds=PATIENCE)
    hold.unlink()
    require(service.try_to_pay(), "no payment, although the keepers have their runs")
    pay(service, "later")
    expect(has_paid, "a payment on a channel", "none until the keepers had their runs")
