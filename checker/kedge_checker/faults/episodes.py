"""Faults that the service must ride out under one identity.

Each starts from a healthy cluster and ends with every process running and the network whole.
The caller then waits until all nodes are open, so spoilt disks catch up before the next fault.
"""

import contextlib
from collections.abc import Callable
from functools import partial
from itertools import combinations
from pathlib import Path

from kedge_checker.clients.collect import last_seqno
from kedge_checker.clients.reader import Reader
from kedge_checker.clients.reread import reread
from kedge_checker.clients.session import Session
from kedge_checker.clients.site import TIMEOUT, wait_for
from kedge_checker.clients.workload import first_accounts
from kedge_checker.faults import disks, tampering
from kedge_checker.faults.cluster import ARCHIVE, Node
from kedge_checker.faults.network import Cuts, between, one_way
from kedge_checker.faults.stage import Skipped, Stage
from kedge_checker.judge.alarms import REPAIRED
from kedge_checker.record import OPERATOR


def kill_minority(stage: Stage) -> None:
    _kill(stage, "kill minority", stage.minority())


def kill_majority(stage: Stage) -> None:
    count = stage.rng.randint(stage.cluster.minority + 1, len(stage.cluster.replicas) - 1)
    _kill(stage, "kill majority", stage.some_replicas(count))


def kill_all(stage: Stage) -> None:
    _kill(stage, "kill all", stage.cluster.nodes)


def kill_all_twice(stage: Stage) -> None:
    """The second blow lands in or just after the roll call, on any number of replicas."""
    _kill(stage, "kill all", stage.cluster.replicas)
    stage.linger(0, 1.0)
    count = stage.rng.randint(1, len(stage.cluster.replicas))
    _kill(stage, "kill in roll call", stage.rng.sample(stage.cluster.replicas, count))


def kill_all_and_spoil_one(stage: Stage) -> None:
    victims = stage.some_replicas(1)
    with stage.fault("kill all, spoil one disk", victims):
        stage.crash(stage.cluster.replicas)
        spoil(stage, victims[0])
        stage.cluster.start(stage.cluster.replicas)


def power_flickers(stage: Stage) -> None:
    """All lose power five times, now under load and now while they start.

    A plain kill may come first, after which a node finds writes that only look durable.
    """
    cluster = stage.cluster
    stage.volume(cluster.replicas[0])
    with stage.fault("power flickers", []):
        for _ in range(5):
            if stage.rng.random() < 0.3:
                cluster.kill(cluster.nodes)
                cluster.start(cluster.nodes)
                stage.linger(0, 0.5)
            stage.crash(cluster.nodes, power_loss_share=1)
            cluster.start(cluster.nodes)
            if stage.rng.random() < 0.7:
                cluster.site.wait_until_open()
            stage.linger(0, 0.7)


def fill_disks(stage: Stage) -> None:
    """A node may stop when its disk is full. It is started again once there is room."""
    victims = stage.rng.choice([stage.minority(), stage.cluster.nodes])
    with contextlib.ExitStack() as ballasts:
        for node in victims:
            ballasts.enter_context(stage.volume(node).nearly_full(stage.rng.randrange(1 << 20)))
        with stage.fault("fill disks", victims):
            stage.linger(1.5, 3.0)
    stage.linger(0.5, 1.0)
    restarted: list[Node] = []

    def restart_once() -> None:
        left_alone = [*stage.cluster.pids(), *restarted]
        if stopped := [node for node in victims if node not in left_alone]:
            stage.crash(stopped)
            stage.cluster.start(stopped)
            restarted.extend(stopped)

    stage.cluster.site.wait_until_open(meanwhile=restart_once)


def kill_in_a_change(stage: Stage) -> None:
    leader = stage.rng.choice([None, stage.cluster.leader()])
    with stage.amid_a_change_of_replicas():
        _kill(stage, "kill while replicas change", [leader] if leader else stage.cluster.replicas)


def pause_some(stage: Stage) -> None:
    victims = stage.some_replicas(stage.rng.randint(1, len(stage.cluster.replicas) - 1))
    _pause(stage, "pause replicas", victims)


def pause_leader(stage: Stage) -> None:
    _pause(stage, "pause leader", [stage.cluster.leader()])


def cut_off_leader(stage: Stage) -> None:
    _cut_off(stage, "cut off leader", stage.cluster.leader())


def cut_off_replica(stage: Stage) -> None:
    _cut_off(stage, "cut off replica", stage.rng.choice(stage.cluster.replicas))


def cut_off_mirror(stage: Stage) -> None:
    _cut_off(stage, "cut off mirror", _a_mirror(stage))


def strand_leader(stage: Stage) -> None:
    """The old leader keeps the largest minority, and the mirrors."""
    leader = stage.cluster.leader()
    followers = [node for node in stage.cluster.replicas if node != leader]
    side = [leader, *stage.rng.sample(followers, stage.cluster.minority - 1)]
    side += stage.cluster.mirrors
    with stage.partition(between(side, stage.others(side))), stage.fault("strand leader", side):
        stage.linger(2.0, 4.0)


def partition_one_way(stage: Stage) -> None:
    side = stage.minority()
    cuts = stage.rng.choice([one_way(side, stage.others(side)), one_way(stage.others(side), side)])
    with stage.partition(cuts), stage.fault("one-way partition", side):
        stage.linger(2.0, 4.0)


def partition_at_random(stage: Stage) -> None:
    """Three partitions in a row, each cutting half of all links, so that majorities overlap."""
    for _ in range(3):
        with stage.partition(_random_cuts(stage, 0.5)), stage.fault("cut links", []):
            stage.linger(1.0, 2.0)


def storm(stage: Stage) -> None:
    """Crashes, pauses and partitions overlap, with no time to heal, and one disk is spoilt."""
    cluster, rng = stage.cluster, stage.rng
    unlucky = rng.choice(cluster.replicas)
    with stage.fault("storm", []):
        for _ in range(8):
            with stage.partition(_random_cuts(stage, rng.choice([0, 0.2, 0.4]))):
                crashed = rng.sample(cluster.nodes, rng.randint(0, 3))
                paused = rng.sample(stage.others(crashed), rng.randint(0, 2))
                cluster.pause(paused)
                stage.crash(crashed)
                if unlucky in crashed:
                    spoil(stage, unlucky)
                cluster.start(crashed)
                stage.linger(0.1, 1.5)
                cluster.resume(paused)


def empty_minority(stage: Stage) -> None:
    _restart_after(stage, "empty disks", stage.minority(), stage.empty)


def replace_disks_in_waves(stage: Stage) -> None:
    """Every disk is emptied, a minority at a time, as soon as all say that they are open.

    The archive is away meanwhile, or it would make up for whatever the replicas lost.
    """
    cluster, name = stage.cluster, "replace disks in waves"
    order = stage.some_replicas(len(cluster.replicas))
    with stage.archive_unmounted(), stage.fault(name, order):
        for start in range(0, len(order), cluster.minority):
            wave = order[start : start + cluster.minority]
            stage.crash(wave)
            for node in wave:
                stage.empty(node)
            cluster.start(wave)
            cluster.site.wait_until_open()
        reread(cluster.site, cluster.program, stage.record, name, last_seqno(cluster.site))


def roll_back_minority(stage: Stage) -> None:
    victims = stage.minority()
    _restart_after(stage, "roll back disks", victims, stage.roll_back)
    stage.cluster.site.wait_until_open()
    stage.back_up(victims[0])  # So that backups come to be of all ages.


def damage_minority(stage: Stage) -> None:
    def damage(node: Node) -> None:
        disks.damage_ledger(stage.rng, node.data)

    _restart_after(stage, "damage ledgers", stage.minority(), damage)


def tamper_with_all(stage: Stage) -> None:
    how = stage.rng.choice(list(tampering.WAYS))

    def tamper(node: Node) -> None:
        tampering.apply(how, stage.rng, node.data)

    _restart_after(stage, "tamper and restart", stage.cluster.nodes, tamper)


def tamper_with_archive(stage: Stage) -> None:
    """Damages or deletes a third of the archive, just before a replica needs its history."""
    files = _sealed_segments(stage.cluster.directory / ARCHIVE)
    with stage.fault("tamper with archive", []):
        for path in stage.rng.sample(files, len(files) // 3 + 1):
            stage.keep_before_harm(path)
            if stage.rng.random() < 0.5:
                path.unlink()
            else:
                disks.flip_bit(stage.rng, path)
    empty_minority(stage)


def delete_a_segment(stage: Stage) -> None:
    """A replica that has just started loses a sealed segment. It must mend that, and say so."""
    cluster = stage.cluster
    (victim,) = stage.some_replicas(1)
    with stage.fault("delete a segment", [victim]):
        cluster.kill([victim])  # Or an earlier alarm could pass for this one.
        cluster.start([victim])
        cluster.site.wait_until_open()
        _sealed_segments(victim.data)[-1].unlink()
        stage.must_alarm(victim, REPAIRED)


def spoil_mirror(stage: Stage) -> None:
    _restart_after(stage, "spoil mirror", [_a_mirror(stage)], lambda node: spoil(stage, node))


def forgetful_voter(stage: Stage) -> None:
    """A bare majority holds payments. One of them forgets, and meets only those that lag."""
    cluster = stage.cluster
    followers = [node for node in cluster.replicas if node != cluster.leader()]
    lagging = stage.rng.sample(followers, cluster.minority)
    holders = [node for node in cluster.replicas if node not in lagging]
    witness = stage.rng.choice(holders)
    holders.remove(witness)
    cuts = between(lagging, [*holders, witness])
    with stage.partition(cuts), stage.fault("forgetful voter", [witness]):
        stage.linger(1.0, 2.0)
        cluster.pause(holders)
        stage.crash([witness])
    spoil(stage, witness)
    cluster.start([witness])
    stage.linger(3.0, 4.0)
    cluster.resume(holders)


def spoil(stage: Stage, node: Node) -> None:
    """Empties a stopped node's disk, or rolls it back."""
    if stage.rng.random() < 0.4:
        stage.empty(node)
    else:
        stage.roll_back(node)


def _sealed_segments(place: Path) -> list[Path]:
    def listed() -> list[Path]:
        return sorted(path for path in place.glob("ledger/*.segment") if "-open-" not in path.name)

    wait_for(f"a sealed segment in {place}", lambda: bool(listed()))
    return listed()


def _random_cuts(stage: Stage, share: float) -> Cuts:
    pairs = list(combinations(stage.cluster.nodes, 2))
    cut = stage.rng.sample(pairs, int(len(pairs) * share))
    return {*cut, *((b, a) for a, b in cut)}


def _a_mirror(stage: Stage) -> Node:
    if not stage.cluster.mirrors:
        raise Skipped("the cluster has no mirrors")
    return stage.rng.choice(stage.cluster.mirrors)


def _kill(stage: Stage, name: str, victims: list[Node]) -> None:
    with stage.fault(name, victims):
        stage.crash(victims)
        stage.linger(0, 2.0)
        stage.cluster.start(victims)


def _pause(stage: Stage, name: str, victims: list[Node]) -> None:
    with stage.fault(name, victims):
        stage.cluster.pause(victims)
        stage.linger()
        stage.cluster.resume(victims)


def _cut_off(stage: Stage, name: str, node: Node) -> None:
    """The node's own reader may fail to connect all that time, so one read is sent from here."""
    cuts, site = between([node], stage.others([node])), stage.cluster.site
    session = Session(site, stage.record, stage.scratch / "identities of the cuts")
    session.trust_current_identity()
    reader, account = Reader(session, node.url, 0, TIMEOUT), first_accounts(site.banks())[0]
    read = partial(reader.read_account, account.id, OPERATOR)
    wait_for(f"a connection to {node.name}", read)
    with stage.partition(cuts), stage.fault(name, [node], cut_off=True):
        stage.linger(2.0, 4.0)
        wait_for(f"a read to reach {node.name}", read)


def _restart_after(
    stage: Stage, name: str, victims: list[Node], harm: Callable[[Node], None]
) -> None:
    with stage.fault(name, victims):
        stage.crash(victims)
        for node in victims:
            harm(node)
        stage.cluster.start(victims)


ALL: list[Callable[[Stage], None]] = [
    cut_off_leader,
    cut_off_mirror,
    cut_off_replica,
    damage_minority,
    empty_minority,
    fill_disks,
    forgetful_voter,
    kill_all,
    kill_all_and_spoil_one,
    kill_all_twice,
    kill_in_a_change,
    kill_majority,
    kill_minority,
    partition_at_random,
    partition_one_way,
    pause_leader,
    pause_some,
    power_flickers,
    replace_disks_in_waves,
    roll_back_minority,
    spoil_mirror,
    storm,
    strand_leader,
    tamper_with_all,
    tamper_with_archive,
]
