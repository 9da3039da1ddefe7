"""A recovery does without a keeper whose log the others cannot get, if they are enough."""

import random

from rigs.disasters import expect_nothing_lost, kept_service, lose_everything
from rigs.frames import shift_an_entry
from rigs.operators import settle
from rigs.service import KEEPERS, THREE, open_segment, require


def test_an_entry_that_is_added_to_one_keepers_log_stops_no_recovery(site):
    service = kept_service(site)
    for _ in range(4):
        service.pay(5)
    settle(service)
    service.kill(*THREE)
    service.stop("keeper1")
    change = shift_an_entry(open_segment(service.data("keeper1")), random.Random(3))
    require("behind a blank" in change, change)
    service.start("keeper1")
    lose_everything(service)
    expect_nothing_lost(service, service.recover())
    settle(service, *KEEPERS)
