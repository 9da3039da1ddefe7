"""Known issues: replicas start again with their disks, and the service does not take them back."""

import pytest

from rigs.outages import WATCH, expect_payments, leader_first, lose, replicas
from rigs.service import known_issue

LIKE_A_CRASH = "with three down, a clean stop is like a crash unless just four were running"


@known_issue("with one of seven down, three that crash together stay out until it returns")
def test_three_crashed_replicas_rejoin_while_a_fourth_is_down(site):
    service = site.service(names=replicas(7))
    lose(service, "replica7")
    service.kill(*replicas(3))
    service.start(*replicas(3))
    expect_payments(service, *replicas(6), seconds=WATCH)


@pytest.mark.parametrize(
    "when",
    [
        pytest.param("beside another", marks=known_issue(LIKE_A_CRASH)),
        # The leader does keep a token if the others' disks stall just then.
        pytest.param("before the three", marks=known_issue(LIKE_A_CRASH, always=False)),
    ],
)
def test_a_replica_that_was_stopped_cleanly_rejoins_while_three_are_down(site, when):
    service = site.service(names=replicas(7))
    names = leader_first(service)
    if when == "beside another":
        lose(service, *names[4:])
        service.stop(names[3])
        service.stop(names[2])
    else:
        service.stop(names[3])
        service.kill(*names[4:])
    service.start(*(name for name in names[:4] if not service.is_running(name)))
    expect_payments(service, *names[:4], seconds=WATCH)
