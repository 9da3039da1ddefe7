"""Known issues: replicas start again with their disks, and the service does not take them back."""

import pytest

from rigs.outages import WATCH, expect_payments, leader_first, lose, replicas
from rigs.service import SAMPLE, known_issue, require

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


@known_issue("with three down, a site's last replica is not taken back after a clean restart")
def test_the_last_replica_of_a_needed_site_restarts_cleanly(site):
    service = site.service(names=SAMPLE, sites_needed=3)
    lose(service, "replica4", "replica5", "replica6")
    service.stop("replica7")
    service.start("replica7")
    expect_payments(service, "replica7", *replicas(3), seconds=WATCH)


# If the leader stalls, another roll call takes the latecomer in.
@known_issue(
    "a needed site's only node that misses the roll call stays out while a site is down",
    always=False,
)
def test_a_needed_sites_only_node_joins_a_total_restart_late(site):
    service = site.service(names=dict(zip(replicas(7), "aaabbcd", strict=True)), sites_needed=3)
    service.kill()
    service.start(*replicas(5))
    require(service.leader(), "no roll call")
    service.start("replica6")
    expect_payments(service, *replicas(6), seconds=WATCH)


@known_issue("a needed site's only node that crashes while another site is down stays out")
def test_a_needed_sites_only_node_rejoins_after_a_crash(site):
    service = site.service(names=dict(zip(replicas(6), "aabbcd", strict=True)), sites_needed=3)
    lose(service, "replica6")
    service.kill("replica5")
    service.start("replica5")
    expect_payments(service, *replicas(5), seconds=WATCH)
