"""While enough replicas are well and reach each other, one that can serve comes to lead."""

import shutil
import time
import tomllib
from signal import SIGCONT, SIGSTOP

import pytest

from rigs.disks import hang_disks, mend_disks, slow_disks, use_faulty_disks
from rigs.outages import WATCH, expect_payments, leader_first, lose, replicas, takes_payments
from rigs.service import KEEPERS, LONG, SAMPLE, expect, require, within


def test_a_leader_that_reaches_a_minority_gives_way(isolated_site):
    service = isolated_site.service(names=replicas(5))
    lose(service, leader_first(service)[-1])
    leader, between, *far = filter(service.is_running, leader_first(service))
    isolated_site.network.cut(service.ports_of(leader), service.ports_of(*far))
    expect_payments(service, between, *far)


@pytest.mark.parametrize("fault", ["a crash", "a disk that hangs"])
def test_a_leader_gives_way_if_one_of_its_bare_majority_cannot_store(isolated_site, fault):
    use_faulty_disks(isolated_site)
    service = isolated_site.service(names=replicas(7))
    leader, odd, *others = leader_first(service)
    if fault == "a crash":
        service.kill(odd)
    else:
        hang_disks(service, odd)
    isolated_site.network.cut(service.ports_of(leader), service.ports_of(*others[:3]))
    if fault == "a crash":
        service.start(odd)
    expect_payments(service, leader, *others)


def test_a_leader_whose_port_is_blocked_gives_way(isolated_site):
    service = isolated_site.service()
    leader, *others = leader_first(service)
    isolated_site.network.block(service.ports_of(leader))
    expect_payments(service, *others)


def with_a_firewalled_leader(isolated_site):
    """Gives the service, its leader, and the nodes that cannot call the leader's site."""
    service, network = isolated_site.service(names=SAMPLE), isolated_site.network
    leader = service.leader()
    inside = [name for name in SAMPLE if SAMPLE[name] == SAMPLE[leader]]
    outside = [name for name in SAMPLE if name not in inside]
    network.block(service.ports_of(*inside), callers=service.ports_of(*outside))
    return service, leader, outside


def test_a_leader_that_only_its_own_site_can_call_gives_way(isolated_site):
    service, _, outside = with_a_firewalled_leader(isolated_site)
    expect_payments(service, *(name for name in outside if name in replicas(7)))


def test_a_busy_leader_that_only_its_own_site_can_call_gives_way(isolated_site):
    service, leader, outside = with_a_firewalled_leader(isolated_site)

    def pays_outside():
        takes_payments(service, leader)
        return takes_payments(service, outside[0], timeout=1)

    expect(within(WATCH, pays_outside), "payments outside", "none")


def test_a_roll_calls_winner_that_reaches_too_few_keepers_gives_way(isolated_site):
    service, network = isolated_site.service(), isolated_site.network
    service.kill()
    service.start()
    require(service.opens(LONG), "closed")
    winner = service.leader()  # Equal logs are ranked by id, so it usually wins again.
    time.sleep(2)
    service.kill()
    network.cut(service.ports_of(winner), service.ports_of(*service.keepers[1:]))
    service.start()
    expect_payments(service, *service.replicas, seconds=WATCH)


@pytest.mark.parametrize("count", [3, 5])
def test_a_roll_calls_winner_that_then_loses_its_links_gives_way(isolated_site, count):
    voters = replicas(count)
    names = dict.fromkeys(voters, "north") | dict.fromkeys(KEEPERS, "south")
    service = isolated_site.service(names=names)
    service.kill(*voters)
    service.signal(SIGSTOP, *KEEPERS)
    service.start(*voters)
    require(winner := service.leader(), "no roll call")
    isolated_site.network.cut(service.ports_of(winner), service.ports_of(*KEEPERS))
    service.signal(SIGCONT, *KEEPERS)
    expect_payments(service, *voters)


def test_a_roll_calls_winner_takes_no_open_connection_for_a_link(isolated_site):
    """The keepers take its connections, but count only once it has won and is cut off."""
    voters, network = replicas(3), isolated_site.network
    service = isolated_site.service(names=(*voters, *KEEPERS))
    keepers = service.ports_of(*KEEPERS)
    service.kill()
    network.block(keepers, callers=keepers)
    service.start(*KEEPERS, *voters)
    require(winner := service.leader(), "no roll call")
    network.heal()
    network.cut(service.ports_of(winner), keepers)
    expect_payments(service, *voters)


def test_a_leader_whose_disk_hangs_gives_way(site):
    site.callback(shutil.rmtree, site.dir)  # More than a gigabyte.
    use_faulty_disks(site)
    service = site.service(snapshot_every=20_000)
    leader, *others = leader_first(service)
    hang_disks(service, leader)
    for _ in range(150):  # More than the 512 MiB that may wait for a disk.
        if not takes_payments(service, others[0], 4000, "x" * 1000, timeout=10):
            expect_payments(service, *others)


def test_a_leader_is_elected_on_slow_disks(site):
    use_faulty_disks(site)
    service = site.service(names=replicas(7))
    leader, *others = leader_first(service)
    slow_disks(service, 250, *others)
    service.kill(leader)
    expect_payments(service, *others)


def test_the_service_reopens_without_a_replica_that_cannot_call_out(isolated_site):
    service = isolated_site.service(names=replicas(7))
    listed = tomllib.loads((service.office / "operator.toml").read_text())["replicas"]
    mute = min(listed, key=lambda node: node["key"])["name"]  # It wins a tie between equal logs.
    others = [name for name in service.replicas if name != mute]
    time.sleep(2)
    service.kill()
    isolated_site.network.block(
        service.ports_of(*others, *service.keepers), callers=service.ports_of(mute)
    )
    service.start()
    expect_payments(service, *others)


def test_the_leader_restarts_cleanly_on_slow_disks_while_three_are_down(site):
    use_faulty_disks(site)
    service = site.service(names=replicas(7))
    lose(service, *leader_first(service)[4:])
    running = list(filter(service.is_running, leader_first(service)))
    slow_disks(service, 250, *running)
    service.stop(running[0])
    mend_disks(service, *running)
    service.start(running[0])
    expect_payments(service, *running, seconds=WATCH)
