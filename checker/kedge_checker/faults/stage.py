"""What every fault needs: the cluster, chance, and the record."""

import contextlib
import random
import shutil
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from kedge_checker.clients.site import wait_for
from kedge_checker.faults import disks, network, volumes
from kedge_checker.faults.cluster import ARCHIVE, Cluster, Node, names, urls
from kedge_checker.faults.followers import Followers
from kedge_checker.faults.operators import Operators
from kedge_checker.faults.outcasts import Outcasts
from kedge_checker.judge.alarms import ARCHIVE_BLINKS
from kedge_checker.program import Stalled
from kedge_checker.record import Alarms, Fault, PowerLoss, Trial, TriedCheck, Writer

FADING = (
    "the keepers call for a recovery",
    "the service has recovered by itself",
    "the archive is late",
)
"""These alarms end by themselves, at a node's next look after the service is whole."""
FADING_SECONDS = 10


class Skipped(Exception):
    """This machine or this cluster cannot have the fault."""


@dataclass
class Stage:
    cluster: Cluster
    rng: random.Random
    record: Writer
    scratch: Path
    no_partitions: str | None
    """Why this machine cannot partition, if it cannot."""
    no_volumes: str | None
    relies_on_archive: bool
    _volumes: dict[str, volumes.Volume] = field(default_factory=dict)
    _harmed: dict[Path, Path] = field(default_factory=dict)
    """The archive's files that were tampered with, each with its copy from before."""

    def __post_init__(self) -> None:
        self.followers = Followers(self.cluster, self.record)
        self.outcasts = Outcasts(self.cluster, self.record, self.scratch / "revoked")
        self.operators = Operators(self.cluster, self.record, self.scratch, self.outcasts)

    @contextlib.contextmanager
    def on_volumes(self) -> Iterator[None]:
        """Restarts the nodes with a volume each and one for the archive, if that is possible."""
        cluster = self.cluster
        folders = [node.data.parent for node in cluster.nodes] + [cluster.directory / ARCHIVE]
        try:
            if not self.no_volumes:
                cluster.kill(cluster.nodes)
                for folder in filter(Path.exists, folders):
                    self._volumes[folder.name] = volumes.Volume(folder)
                cluster.start(cluster.nodes)
            yield
        finally:
            self.followers.stop()
            cluster.kill(cluster.nodes + cluster.former)
            for volume in self._volumes.values():
                volume.unmount()

    def volume(self, node: Node) -> volumes.Volume:
        if self.no_volumes:
            raise Skipped(self.no_volumes)
        return self._volumes[node.name]

    def crash(self, nodes: Sequence[Node], power_loss_share: float = 0.7) -> None:
        """Kills the nodes, mostly by cutting their power. No command may be at work on them."""
        everything = set(self.cluster.replicas) <= set(nodes)
        self.cluster.kill([*nodes, *self.cluster.former * everything])
        if self.rng.random() < power_loss_share and self._volumes and nodes:
            for name in self._volumes.keys() & names(nodes):
                self._volumes[name].lose_power()
            if everything and ARCHIVE in self._volumes:
                running = self.others(nodes)
                with self.fault(ARCHIVE_BLINKS, running) if running else contextlib.nullcontext():
                    self._volumes[ARCHIVE].lose_power()
            self.record.add(PowerLoss(names(nodes)))

    def some_replicas(self, count: int) -> list[Node]:
        """Replicas drawn at random, half of the time with the leader among them."""
        drawn = self.rng.sample(self.cluster.replicas, len(self.cluster.replicas))
        if self.rng.random() < 0.5:
            drawn.sort(key=self.cluster.leader().__ne__)
        return drawn[:count]

    def minority(self) -> list[Node]:
        return self.some_replicas(self.rng.randint(1, self.cluster.minority))

    def others(self, nodes: Sequence[Node]) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in nodes]

    def note(self, check: TriedCheck, what: str, found: object, due: object) -> None:
        self.record.add(Trial(check, what, str(found), str(due)))

    def skip(self, fault: str, why: str) -> None:
        now = time.monotonic()
        self.record.add(Fault(fault, [], now, now, skipped=why))

    def read_alarms(self, after: str) -> None:
        deadline = time.monotonic() + FADING_SECONDS
        for node in self.cluster.nodes:
            while (alarms := self.cluster.site.status(node.url).get("alarms")) is not None:
                if time.monotonic() > deadline or not any(it.startswith(FADING) for it in alarms):
                    self.record.add(Alarms(node.name, after, time.monotonic(), alarms))
                    break
                time.sleep(0.1)

    def must_alarm(self, node: Node, words: str, serves: bool = True) -> None:
        """A node that serves nobody has only its log to say it in."""

        def is_raised() -> bool:
            if serves:
                alarms = self.cluster.site.status(node.url).get("alarms", [])
            else:
                log = self.cluster.directory / "logs" / f"{node.name}.log"
                alarms = [line for line in log.read_text().splitlines() if "alarm: " in line]
            return any(words in alarm for alarm in alarms)

        raised = False
        with contextlib.suppress(Stalled):
            wait_for("an alarm", is_raised)
            raised = True
        self.note("alarms", f"{node.name} says {words!r}", raised, True)

    def linger(self, shortest: float = 0.5, longest: float = 3.0) -> None:
        time.sleep(self.rng.uniform(shortest, longest))

    @contextlib.contextmanager
    def fault(self, name: str, nodes: Sequence[Node], cut_off: bool = False) -> Iterator[None]:
        print(time.strftime("%X"), name, *names(nodes), flush=True)
        start = time.monotonic()
        try:
            yield
        finally:
            isolated = urls(nodes) if cut_off else []
            self.record.add(Fault(name, names(nodes), start, time.monotonic(), isolated))

    def partition(self, cuts: network.Cuts) -> contextlib.AbstractContextManager[None]:
        if self.no_partitions:
            raise Skipped(self.no_partitions)
        return network.partition(self.cluster, cuts)

    @contextlib.contextmanager
    def replacing_a_replica(self) -> Iterator[tuple[Node, Node]]:
        """Gives an old replica and a new one, and afterwards completes the swap of the two."""
        cluster = self.cluster
        old = cluster.leaving = self.some_replicas(1)[0]
        new = self._on_a_volume(cluster.prepare_replica())
        yield old, new
        cluster.start([new])
        cluster.program.must(*cluster.change_replicas("remove", old))
        cluster.program.must(*cluster.change_replicas("add", new))
        cluster.retire(old, new)
        self.back_up(new)

    @contextlib.contextmanager
    def amid_a_change_of_replicas(self) -> Iterator[None]:
        """Runs the body while a replica is leaving, or another is joining in its place."""
        program, change = self.cluster.program, self.cluster.change_replicas
        with self.replacing_a_replica() as (old, new):
            joining = self.rng.random() < 0.5
            if joining:
                program.must(*change("remove", old))
            with program.start(*(change("add", new) if joining else change("remove", old))) as busy:
                self.linger(0, 0.2)
                busy.kill()
            yield

    @contextlib.contextmanager
    def archive_unmounted(self) -> Iterator[None]:
        """The archive's folder is empty for a while, unless the replicas are to rely on it."""
        folder = self.cluster.directory / ARCHIVE
        if self.relies_on_archive or not folder.exists():
            yield
        elif self.no_partitions:
            raise Skipped(self.no_partitions)
        else:
            with volumes.covered(folder):
                yield

    def keep_before_harm(self, archived: Path) -> None:
        if archived not in self._harmed:
            self._harmed[archived] = self.scratch / "unharmed" / archived.name
            self._harmed[archived].parent.mkdir(exist_ok=True)
            shutil.copy(archived, self._harmed[archived])

    def mend_archive(self) -> None:
        """Undoes all tampering, since nothing is promised of a spoilt archive with no disks."""
        for archived, copy in self._harmed.items():
            disks.overwrite(archived, copy.read_bytes())

    def back_up(self, node: Node) -> None:
        """Copies the disk as a crash at this moment would leave it."""
        self.cluster.pause([node])
        disks.replace(self.backup(node), node.data)
        self.cluster.resume([node])

    def backup(self, node: Node) -> Path:
        return self.scratch / f"backup of {node.name}"

    def roll_back(self, node: Node) -> None:
        disks.replace(node.data, self.backup(node))
        self._make_lasting(node)

    def empty(self, node: Node) -> None:
        disks.empty(node.data)
        self._make_lasting(node)

    def replace_keepers_disks(self) -> None:
        """They have crashed, and start again with nothing but today's operator's certificate."""
        for node in self.cluster.keepers:
            shutil.copy(self.cluster.operator.with_suffix(".pem"), node.data.parent)
            self.empty(node)
        self.cluster.start(self.cluster.keepers)

    def prepare_spare(self, site: str) -> Node:
        return self._on_a_volume(self.cluster.prepare_spare(site))

    def destroy_former(self) -> None:
        """Frees the disks of the machines that have left for good."""
        self.cluster.kill(self.cluster.former)
        for node in self.cluster.former:
            if volume := self._volumes.pop(node.name, None):
                volume.destroy()
            shutil.rmtree(self.backup(node), ignore_errors=True)
        self.cluster.former.clear()

    def _on_a_volume(self, new: Node) -> Node:
        if self._volumes:
            self.cluster.kill([new])
            self._volumes[new.name] = volumes.Volume(new.data.parent)
            self.cluster.start([new])
        return new

    def _make_lasting(self, node: Node) -> None:
        """Or the next power loss could undo the harm."""
        if self._volumes:
            self.volume(node).sync()
