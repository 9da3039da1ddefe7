"""Operators who must agree: each change and recovery is planned, approved and then run."""

from collections.abc import Sequence
from itertools import count
from pathlib import Path

from kedge_checker.faults.cluster import Cluster


class Operators:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self._cluster = cluster
        self._files = (folder / f"plan {number}.json" for number in count())

    def plan(self, command: Sequence[object], *flags: object) -> Path:
        file = next(self._files)
        self._cluster.program.must(*command, *flags, "--dry-run", "--plan", file)
        return file

    def approve(self, plan: Path, *numbers: int) -> None:
        for number in numbers:
            key = self._cluster.directory / "operators" / f"operator{number}"
            keys = "--cert", key.with_suffix(".pem"), "--key", key.with_suffix(".key")
            self._cluster.program.must("approve", plan, *keys)

    def change(self, *words: object) -> None:
        command = [*words, "--dir", self._cluster.directory]
        plan = self.plan(command)
        self.approve(plan, 1, 2)
        self._cluster.program.must(*command, "--approved", plan)
