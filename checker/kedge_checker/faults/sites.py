"""Disasters that leave too few replicas to sign, in a service of four sites with warm spares.

Each ends in a recovery that two of three operators approve. Nothing that was acknowledged may be
lost, and every bank must follow by itself. New machines then take the lost ones' places.
"""

import signal
import time
from collections.abc import Callable
from pathlib import Path

from kedge.model import Json
from kedge_checker.faults import signers
from kedge_checker.faults.cluster import Node, names
from kedge_checker.faults.disasters import STEPS
from kedge_checker.faults.network import between
from kedge_checker.faults.stage import Stage
from kedge_checker.program import Stalled
from kedge_checker.record import Admission, Refusal, Restore

VOTERS = "aaabbcc"
SPARES = "ddddd"
SITES_NEEDED = 3
SHAPE = (
    *(
        "--sites",
        ",".join(VOTERS + SPARES),
        "--spares",
        len(SPARES),
        "--sites-needed",
        SITES_NEEDED,
    ),
    *("--operators", 3, "--operators-needed", 2, "--banks-follow", "approved"),
)
"""The flags of `kedge cluster up`."""


def lose_a_site(stage: Stage) -> None:
    """Any one site may fail, and payments go on without it."""
    cluster = stage.cluster
    victims = cluster.in_sites(stage.rng.choice("abcd"))
    with stage.fault("lose a site", victims):
        stage.crash(victims)
        cluster.site_without(victims).wait_until_open()
        cluster.start(victims)


class SiteDisasters:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._cluster = stage.cluster
        self._recover = ["recover", "--config", self._cluster.directory / "operator.toml"]

    def all(self) -> list[Callable[[], None]]:
        return [
            self.large_site_and_one_more,
            self.two_sites,
            self.two_sites_cut_off_first,
            self.every_replica,
        ]

    def large_site_and_one_more(self) -> None:
        other = self._stage.rng.choice(self._cluster.in_sites("bc"))
        self._lose("the large site and one more", [*self._cluster.in_sites("a"), other])

    def two_sites(self) -> None:
        self._lose("two sites", self._cluster.in_sites(self._stage.rng.choice(["ab", "ac", "bc"])))

    def two_sites_cut_off_first(self) -> None:
        """They hold a majority, and the banks still reach them."""
        victims = self._cluster.in_sites(self._stage.rng.choice(["ab", "ac"]))
        with self._stage.partition(between(victims, self._stage.others(victims))):
            self._stage.linger(2.0, 3.0)
            self._stage.crash(victims)
        self._lose("two sites that were cut off", victims)

    def every_replica(self) -> None:
        self._lose("every replica", list(self._cluster.replicas))

    def _lose(self, what: str, victims: list[Node]) -> None:
        stage, cluster, name = self._stage, self._cluster, f"lose {what}"
        with stage.fault(name, victims):
            stage.crash(victims)
            plan = self._plan()
            report = self._carry_out(plan)
        seated = [replica["name"] for replica in report["onto"]]
        voters = [node for node in cluster.nodes if node.name in seated]
        cluster.write_off(victims, voters)
        stage.followers.catch_up_by_checkpoint(name)
        cluster.site.wait_until_open()
        self._must_be_refused("a plan that has been carried out", plan)
        self._try_returning(stage.rng.choice(victims), report)
        self._rebuild()

    def _plan(self) -> Path:
        stage = self._stage
        refusal = self._cluster.program.run(*self._recover, "--dry-run").output
        stage.record.add(Refusal("too_few_ledgers", refusal))
        if "last" not in refusal.get("error", {}):
            raise Stalled(f"the dry run names no seqno to accept: {refusal}")
        plan = stage.operators.plan(self._recover, "--accept-loss-after", refusal["error"]["last"])
        first, second = stage.rng.sample([1, 2, 3], 2)
        stage.operators.approve(plan, first)
        self._must_be_refused("a plan with one approval", plan)
        stage.operators.approve(plan, second)
        return plan

    def _carry_out(self, plan: Path) -> Json:
        """Every second time, the command is killed on its way first."""
        program, rng = self._cluster.program, self._stage.rng
        command, killed = [*self._recover, "--approved", plan], 0
        if rng.random() < 0.5:
            status = program.run(*command, "--die-after", rng.choice(STEPS)).status
            killed += status == -signal.SIGKILL
        start = time.monotonic()
        report = program.must(*command)
        done = Restore("recovery", start, time.monotonic(), report, interruptions=killed)
        self._stage.record.add(done)
        return report

    def _must_be_refused(self, trial: str, plan: Path) -> None:
        identity = self._cluster.site.identity
        before = signers.of_certificate(identity)
        status = self._cluster.program.run(*self._recover, "--approved", plan).status
        found = status, signers.of_certificate(identity) == before
        self._stage.record.add(Admission(trial, str(found), str((1, True))))

    def _try_returning(self, node: Node, report: Json) -> None:
        """A machine that was given up for lost comes back with its disk, and is then destroyed."""
        self._cluster.start([node])
        self._stage.linger(1.5, 2.5)
        self._stage.outcasts.try_removed(node, report)
        self._stage.crash([node], power_loss_share=0)

    def _rebuild(self) -> None:
        """Brings every site back to its first shape, while payments flow."""
        stage, cluster = self._stage, self._cluster
        seated = [node for node in cluster.replicas if cluster.sites[node] == "d"]
        for site in sorted(set(VOTERS + SPARES)):
            staying = [node for node in cluster.in_sites(site) if node not in seated]
            wanted = (VOTERS + SPARES).count(site) - len(staying)
            if new := [stage.prepare_spare(site) for _ in range(wanted)]:
                stage.operators.change("spare", "add", *names(new))
        for node in [node for node in cluster.spares if cluster.sites[node] != "d"]:
            if seated:
                old = seated.pop()
                stage.operators.change("replica", "replace", old.name, node.name)
                cluster.write_off(
                    [old], [each for each in cluster.replicas if each != old] + [node]
                )
            else:
                stage.operators.change("replica", "add", node.name)
                cluster.write_off([], [*cluster.replicas, node])
        cluster.site.wait_until_open()
        policy = cluster.program.must("policy", "--dir", cluster.directory)
        if policy["sites_needed"] < SITES_NEEDED:
            stage.operators.change("policy", "--sites-needed", SITES_NEEDED)
        stage.destroy_former()
        for node in cluster.nodes:
            if not stage.backup(node).exists():
                stage.back_up(node)
