"""Operators who must agree: each change and recovery is planned, approved and then run."""

from collections.abc import Sequence
from itertools import count
from pathlib import Path

from kedge.model import Json
from kedge_checker.faults.cluster import Cluster
from kedge_checker.faults.outcasts import Outcasts
from kedge_checker.program import Stalled
from kedge_checker.record import Refusal, Writer


class Operators:
    def __init__(self, cluster: Cluster, record: Writer, folder: Path, outcasts: Outcasts) -> None:
        self._outcasts = outcasts
        self._cluster = cluster
        self._record = record
        self.recover = ["recover", "--config", cluster.directory / "operator.toml"]
        self._files = (folder / f"plan {number}.json" for number in count())

    def plan(self, command: Sequence[object], *flags: object) -> Path:
        file = next(self._files)
        self._cluster.program.must(*command, *flags, "--dry-run", "--plan", file)
        return file

    def approve(self, plan: Path, *numbers: int) -> None:
        for number in numbers:
            self._cluster.program.must(*self.approval(plan, number))

    def approval(self, plan: Path, number: int) -> list[object]:
        key = self._cluster.directory / "operators" / f"operator{number}"
        return ["approve", plan, "--cert", f"{key}.pem", "--key", f"{key}.key"]

    def offer(self) -> Json:
        """The refusal of a dry run with too few disks, which says what could be recovered."""
        refusal = self._cluster.program.run(*self.recover, "--dry-run").output
        self._record.add(Refusal("too_few_ledgers", refusal))
        offer: Json = refusal.get("error", {})
        if "last" not in offer:
            raise Stalled(f"the dry run names no seqno to accept: {refusal}")
        return offer

    def accept(self, after: int, *flags: object) -> Json:
        plan = self.plan(self.recover, "--accept-loss-after", after, *flags)
        self.approve(plan, 1, 2)
        report = self._cluster.program.must(*self.recover, "--approved", plan)
        self._outcasts.try_recovered(report, plan)
        return report

    def change(self, *words: object) -> None:
        command = [*words, "--dir", self._cluster.directory]
        plan = self.plan(command)
        self.approve(plan, 1, 2)
        self._cluster.program.must(*command, "--approved", plan)
