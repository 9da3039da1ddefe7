"""A whole run on this machine: a new cluster, clients in their own process, and faults."""

import random
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from kedge import KedgeError
from kedge_checker.clients import load
from kedge_checker.clients.collect import collect
from kedge_checker.clients.gateway import introduce
from kedge_checker.faults import (
    episodes,
    impostors,
    keepers,
    losses,
    sites,
    sleeper,
    unattended,
    volumes,
)
from kedge_checker.faults.cluster import ARCHIVE, Cluster, names
from kedge_checker.faults.disasters import Disasters
from kedge_checker.faults.drills import drill
from kedge_checker.faults.stage import Skipped, Stage
from kedge_checker.faults.total_loss import lose_every_disk
from kedge_checker.program import Program, Stalled
from kedge_checker.record import Stall, Writer

Blow = tuple[str, Callable[[], None]]


@dataclass(frozen=True)
class Plan:
    kedge: Path
    directory: Path
    seed: int
    recoveries: int
    faults: int
    only: list[str]
    rate: float
    bulk_rate: float
    replicas: int
    mirrors: int
    snapshot_every: int
    archive: bool
    follow: bool
    disk_budget: str | None
    sites: bool
    keepers: bool


def run(plan: Plan, no_sandbox: str | None) -> None:
    """Leaves a record in `plan.directory`, beside the nodes' disks and logs."""
    record = Writer(plan.directory, "faults")
    program = Program(plan.kedge, plan.directory / "commands.log")
    home = plan.directory / "cluster"
    try:
        program.must(
            *("cluster", "up", "--dir", home, "--replicas", plan.replicas),
            *("--keepers", 5, "--banks", losses.BANKS if plan.sites else 4),
            *("--mirrors", plan.mirrors, "--snapshot-every", plan.snapshot_every),
            *(["--archive", home / ARCHIVE] if plan.archive else []),
            *(["--disk-budget", plan.disk_budget] if plan.disk_budget else []),
            *(sites.SHAPE if plan.sites else []),
        )
        cluster = Cluster(program, home, sites.VOTERS + sites.SPARES if plan.sites else "")
        cluster.hand_out_keys()
        no_volumes = no_sandbox or volumes.why_not(plan.directory)
        rng = random.Random(plan.seed)
        stage = Stage(
            cluster, rng, record, plan.directory, no_sandbox, no_volumes, bool(plan.disk_budget)
        )
        if no_volumes:
            stage.skip("power losses", no_volumes)
        with stage.on_volumes():
            if plan.follow:
                stage.followers.start()
            _strike_under_load(plan, stage)
            collected = collect(cluster.site, plan.directory, program)
            program.must("cluster", "down", "--dir", home)
            # Any disk must pass. One that has just joined has too few snapshots to tamper with.
            for node in rng.sample(cluster.replicas, len(cluster.replicas)):
                if drill(program, node.data, cluster.sources(), record):
                    break
            if plan.archive and collected and not plan.keepers:
                (losses.strike if plan.sites else lose_every_disk)(stage, collected)
    except (Stalled, KedgeError) as stall:
        record.add(Stall(repr(stall)))


def _strike_under_load(plan: Plan, stage: Stage) -> None:
    site = stage.cluster.site
    offered = load.Load(plan.rate, plan.bulk_rate, plan.seed, gateways=plan.sites)
    with subprocess.Popen(load.command(site, plan.directory, offered)) as clients:
        try:
            _wait_for_accounts(plan, clients)
            site.wait_until_open()
            if plan.sites:
                for bank in site.banks():
                    introduce(site, bank)
                asleep = sleeper.fall_asleep(stage)
            for node in stage.cluster.nodes:
                stage.back_up(node)
            for blow in _schedule(plan, stage):
                _strike(stage, blow)
            if plan.sites:
                sleeper.wake(stage, asleep)
        finally:
            clients.terminate()


def _wait_for_accounts(plan: Plan, clients: "subprocess.Popen[bytes]") -> None:
    """The clients note nothing until the first accounts are open, and no fault may come sooner."""
    events = plan.directory / "clients.events"
    while not (events.exists() and events.stat().st_size):
        if clients.poll() is not None:
            raise Stalled("the clients could not open their accounts")
        time.sleep(0.05)


def _schedule(plan: Plan, stage: Stage) -> list[Blow]:
    """Deals faults and disasters from shuffled decks, so that each comes up before any repeats."""
    # Under a disk budget the archive holds the only copy, so harming it is outside the promises.
    spared = [episodes.tamper_with_archive] if plan.disk_budget or not plan.archive else []
    recoveries = Disasters(stage).all()
    if plan.sites:
        spared.append(episodes.kill_in_a_change)  # Its operator acts alone.
        recoveries = sites.SiteDisasters(stage).all()
    if plan.keepers:
        recoveries = keepers.KeeperDisasters(stage).all()
    faults: list[Blow] = [(f.__name__, partial(f, stage)) for f in episodes.ALL if f not in spared]
    disasters: list[Blow] = [(each.__name__, each) for each in recoveries]
    if plan.keepers and plan.replicas > 5:  # A minority must be enough to seat.
        disasters += [(each.__name__, partial(each, stage)) for each in unattended.DISASTERS]
    blows = []
    for deck, count in ((faults, plan.faults), (disasters, plan.recoveries)):
        dealt = _deal(stage.rng, [blow for blow in deck if blow[0] in plan.only] or deck)
        blows += [next(dealt) for _ in range(count)]
    if plan.sites:
        always = [episodes.cut_off_leader, sites.lose_a_site]
        always += [impostors.drill_on_the_spares, impostors.lapsed_plan]
        blows += [(each.__name__, partial(each, stage)) for each in always]
    if plan.keepers:
        blows += [(each.__name__, partial(each, stage)) for each in keepers.FAULTS * 2]
    stage.rng.shuffle(blows)
    return [*blows, (episodes.delete_a_segment.__name__, partial(episodes.delete_a_segment, stage))]


def _deal(rng: random.Random, deck: list[Blow]) -> Iterator[Blow]:
    while True:
        yield from rng.sample(deck, len(deck))


def _strike(stage: Stage, blow: Blow) -> None:
    name, strike = blow
    cluster = stage.cluster
    try:
        strike()
    except Skipped as why:
        stage.skip(name, str(why))
    try:
        cluster.site.wait_until_open()
        keepers.wait_until_all_count(stage)
    except Stalled as stall:
        dead = names(node for node in cluster.nodes if node not in cluster.pids())
        raise Stalled(f"after {name}, with {dead or 'no node'} dead: {stall}") from None
    stage.read_alarms(name)
    stage.outcasts.try_revoked_keys()
    stage.linger(0, 1.0)
