"""Disasters that take whole sites, or every keeper, in a service of four sites with warm spares.

Each ends in a recovery that two of three operators approve. Nothing that was acknowledged may be
lost, and every bank must follow by itself. New machines then take the lost ones' places.
"""

import contextlib
import shutil
import signal
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, cycle
from pathlib import Path
from typing import NamedTuple

from kedge.model import Json
from kedge_checker.clients.site import wait_for
from kedge_checker.faults import impostors, signers
from kedge_checker.faults.cluster import Node, names
from kedge_checker.faults.disasters import STEPS
from kedge_checker.faults.followers import BY_ITSELF
from kedge_checker.faults.network import between, unsent_data_lost
from kedge_checker.faults.operators import LAST_RESORT
from kedge_checker.faults.stage import Stage
from kedge_checker.program import PATIENCE, Stalled
from kedge_checker.record import Followed, LossAcknowledged, Restore

VOTERS = "aaabbcc"
SPARES = "ddddd"
CAPS = tuple(f"--credit-cap={currency}={2**63 - 1}" for currency in ("EUR", "USD", "XAU"))
"""They set no limit. With approvals, accounts get no credit without them."""
SHAPE = (
    *("--sites", ",".join(VOTERS + SPARES), "--spares", len(SPARES)),
    *("--operators", 3, "--operators-needed", 2, "--banks-follow", "approved"),
    *CAPS,
)
"""The flags of `kedge cluster up`."""


class Recovered(NamedTuple):
    report: Json
    end: float
    plan: Path
    office: Path
    """A copy of the operator's folder, from before."""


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
        others = [step for step in STEPS if step not in ("mint", "record")]
        self._opened: set[str] = set()
        """The keys of identities that the service has really had."""
        self._deaths = cycle(["mint", None, "record", stage.rng.choice(others), None])

    def all(self) -> list[Callable[[], None]]:
        return [
            self.large_site_and_one_more,
            self.two_sites,
            self.two_sites_cut_off_first,
            self.every_replica,
            self.every_keeper,
        ]

    def large_site_and_one_more(self) -> None:
        other = self._stage.rng.choice(self._cluster.in_sites("bc"))
        self._lose("the large site and one more", [*self._cluster.in_sites("a"), other])

    def two_sites(self) -> None:
        self._lose("two sites", self._cluster.in_sites(self._stage.rng.choice(["ab", "ac", "bc"])))

    def two_sites_cut_off_first(self) -> None:
        """They hold a majority, and the banks still reach them."""
        victims = self._cluster.in_sites(self._stage.rng.choice(["ab", "ac"]))
        self._lose("two sites that were cut off", victims, cut_off=True)

    def every_replica(self) -> None:
        self._lose("every replica", list(self._cluster.replicas))

    def every_keeper(self) -> None:
        """The replicas have every payment, but the last resort must record a possible loss."""
        stage, cluster, name = self._stage, self._cluster, "lose every keeper"
        self._wait_until_banks_are_answered()
        ended = cluster.site.status(cluster.leader().url)["epoch"]
        with stage.fault(name, cluster.keepers):
            stage.crash(cluster.keepers)
            stage.replace_keepers_disks()
            banks = stage.operators.offer()["banks"]
            named = [bank for bank in banks if bank["found"] is False or bank["held"] is False]
            stage.note("following", "the banks that a dry run names, with nothing lost", named, [])
            recovered = self._recover([], LAST_RESORT)
        stage.followers.catch_up_by_checkpoint(name)
        self._wait_for_gateways(name)
        self._acknowledge(ended, recovered.end)
        self._try_the_plan_again(recovered)
        for node in cluster.keepers:
            stage.back_up(node)

    def _lose(self, what: str, victims: list[Node], cut_off: bool = False) -> None:
        stage, cluster, name = self._stage, self._cluster, f"lose {what}"
        self._wait_until_banks_are_answered()
        with stage.fault(name, victims), contextlib.ExitStack() as silence:
            if cut_off:
                with stage.partition(between(victims, stage.others(victims))):
                    stage.linger(2.0, 3.0)
                    cluster.kill(victims)
                    silence.enter_context(unsent_data_lost())
            stage.crash(victims)
            recovered = self._recover(victims)
        seated = [replica["name"] for replica in recovered.report["onto"]]
        cluster.write_off(victims, [node for node in cluster.nodes if node.name in seated])
        stage.followers.catch_up(name, recovered.report["fingerprint"], BY_ITSELF)
        self._wait_for_gateways(name)
        self._try_the_plan_again(recovered)
        cluster.site.wait_until_open()
        self._try_returning(stage.rng.choice(victims), recovered.report)
        self._rebuild()

    def _wait_until_banks_are_answered(self) -> None:
        """`kedge follow` takes no checkpoint from before the last recovery."""
        site = self._cluster.site
        with site.operator(site.replicas) as operator:
            inherited = [each["last"] for each in operator.recoveries()]

        def is_answered(bank: str) -> bool:
            return bool(int(site.newest_checkpoint(bank).partition(":")[0]) > inherited[-1])

        if inherited:
            wait_for("an answer to every bank", lambda: all(map(is_answered, site.banks())))

    def _recover(self, victims: list[Node], flags: Sequence[str] = ()) -> Recovered:
        office = self._copy_office()
        plan = self._plan(victims, flags)
        return Recovered(self._carry_out(plan, bool(flags)), time.monotonic(), plan, office)

    def _try_the_plan_again(self, recovered: Recovered) -> None:
        """It must have been followed, and be spent."""
        stage, (report, _, plan, office) = self._stage, recovered
        stage.outcasts.try_recovered(report, plan)
        self._cluster.site.wait_until_open(or_refilling=True)
        impostors.refuse_plan(stage, "a plan that has been carried out", plan)
        impostors.refuse_second_successor(stage, plan, office, report)

    def _copy_office(self) -> Path:
        office = Path(tempfile.mkdtemp(prefix="office ", dir=self._stage.scratch))
        for name in ("operator.toml", "operator.pem", "operator.key", "service.pem"):
            shutil.copy(self._cluster.directory / name, office)
        return office

    def _plan(self, victims: list[Node], flags: Sequence[str]) -> Path:
        stage, operators = self._stage, self._stage.operators
        plan = operators.plan(operators.recover, *flags)
        first, second = stage.rng.sample([1, 2, 3], 2)
        operators.approve(plan, first)
        impostors.refuse_plan(stage, "a plan with one approval", plan)
        spares = [node for node in self._cluster.spares if node not in victims]
        impostors.refuse_rival(stage, first, flags, spares[:3])
        operators.approve(plan, second)
        return plan

    def _carry_out(self, plan: Path, is_last_resort: bool) -> Json:
        """Mostly the command is killed on its way first, which may leave a dangling identity."""
        stage, program = self._stage, self._cluster.program
        command, killed, held = [*stage.operators.recover, "--approved", plan], 0, set()
        # Past a possible loss, a bank's certificate stays that of an earlier identity.
        known = self._opened
        known.add(signers.of_certificate(self._cluster.site.identity))
        if step := next(self._deaths):
            killed += program.run(*command, "--die-after", step).status == -signal.SIGKILL
            stage.linger(1.0, 1.5)
            copies = self._cluster.site.banks_identities()
            held = {*map(signers.of_certificate, copies), *map(signers.of_client, copies)}
        start = time.monotonic()
        report = program.must(*command)
        stage.record.add(Restore("recovery", start, time.monotonic(), report, interruptions=killed))
        known.add(signers.of_certificate(self._cluster.site.identity))
        warned = {each["code"] for each in report["warnings"]} & {
            "loss_accepted",
            "hand_out_certificate",
        }
        said = report["following"], report["followed"], warned
        due = ("approved", True, {"loss_accepted"}) if is_last_resort else ("keepers", True, set())
        stage.note("following", f"the report, killed after {step}", said, due)
        if killed:
            stage.note("following", f"dangling identities held after {step}", held - known, set())
        return report

    def _wait_for_gateways(self, after: str) -> None:
        site, deadline = self._cluster.site, time.monotonic() + PATIENCE
        current = signers.of_certificate(site.identity)
        for bank in site.banks():
            while signers.of_client(site.gateway_identity(bank)) != current:
                if time.monotonic() > deadline:
                    raise Stalled(f"{bank}'s gateway did not follow after {after}")
                time.sleep(0.02)
            self._stage.record.add(Followed(bank, f"{after}, in Python", None, [None], {}))

    def _acknowledge(self, ended: int, since: float) -> None:
        """The readers page by seqno, which a bank may do again once it has done this.

        A run that was killed may have recorded a loss of its own since the epoch `ended`.
        """
        site = self._cluster.site
        site.wait_until_open(or_refilling=True)
        with site.operator(site.replicas) as operator:
            losses = [each for each in operator.recoveries() if each["epoch"] > ended]

        def by(bank: str) -> list[LossAcknowledged]:
            done = []
            with site.client(bank, site.replicas) as client:
                for loss in losses:
                    epoch, after = loss["epoch"], loss["completeness"]["loss_accepted"]["after"]
                    start = time.monotonic()
                    client.acknowledge(epoch)
                    done.append(
                        LossAcknowledged(bank, epoch, after, since, start, time.monotonic())
                    )
            return done

        with ThreadPoolExecutor() as pool:
            for done in chain.from_iterable(pool.map(by, site.banks())):
                self._stage.record.add(done)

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
        stage.destroy_former()
        for node in cluster.nodes:
            if not stage.backup(node).exists():
                stage.back_up(node)
