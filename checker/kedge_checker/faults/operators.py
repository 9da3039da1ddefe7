"""Operators who must agree: each change and recovery is planned, approved and then run."""

from collections.abc import Sequence
from itertools import count
from pathlib import Path

from kedge.model import Json
from kedge_checker.faults.cluster import Cluster
from kedge_checker.faults.outcasts import Outcasts
from kedge_checker.record import Refusal, Writer

LAST_RESORT = "--without-keepers", "--accept-loss"


class Operators:
    def __init__(self, cluster: Cluster, record: Writer, folder: Path, outcasts: Outcasts) -> None:
        self._outcasts = outcasts
        self._cluster = cluster
        self._record = record
        self.recover = ["recover", "--config", cluster.directory / "operator.toml"]
        self._files = (folder / f"plan {number}.json" for number in count())

    def plan(self, command: Sequence[object], *flags: object) -> Path:
        file = next(self._files)
        self._cluster.program.must(*command, *flags, *self._saving(file))
        return file

    @staticmethod
    def _saving(plan: Path) -> list[object]:
        return ["--dry-run", "--plan", plan]

    def approve(self, plan: Path, *numbers: int) -> None:
        for number in numbers:
            self._cluster.program.must(*self.approval(plan, number))

    def approval(self, plan: Path, number: int) -> list[object]:
        key = self._cluster.directory / "operators" / f"operator{number}"
        return ["approve", plan, "--cert", f"{key}.pem", "--key", f"{key}.key"]

    def offer(self) -> Json:
        """With most keepers gone only the last resort is left. This is its dry run."""
        refusal = self._cluster.program.run(*self.recover, "--dry-run").output
        self._record.add(Refusal("too_few_keepers", refusal))
        return self._cluster.program.must(
            *self.recover, *LAST_RESORT, *self._saving(next(self._files))
        )

    def take_the_last_resort(self) -> Json:
        plan = self.plan(self.recover, *LAST_RESORT)
        self.approve(plan, 1, 2)
        report = self._cluster.program.must(*self.recover, "--approved", plan)
        self._outcasts.try_recovered(report, plan)
        return report

    def change(self, *words: object) -> None:
        command = [*words, "--dir", self._cluster.directory]
        plan = self.plan(command)
        self.approve(plan, 1, 2)
        self._cluster.program.must(*command, "--approved", plan)
