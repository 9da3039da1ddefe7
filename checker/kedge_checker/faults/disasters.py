"""Disasters, each ended by `kedge cluster recover` while the clients keep sending."""

import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence

from kedge.model import Json
from kedge_checker.faults import disks, episodes, signers, tampering
from kedge_checker.faults.followers import BY_ITSELF, Outcomes
from kedge_checker.faults.network import between
from kedge_checker.faults.stage import Stage
from kedge_checker.program import Stalled, finish
from kedge_checker.record import Refusal, Restore

STEPS = ["fence", "choose", "mint", "record", "publish"]


class Disasters:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._cluster = stage.cluster
        self._usual_seconds = 0.3
        """How long the last whole recovery took, to aim the kills at."""

    def all(self) -> list[Callable[[], None]]:
        return [
            self.everything_dies,
            self.nothing_is_wrong,
            self.one_disk_is_spoilt,
            self.leader_is_ahead,
            self.snapshots_are_tampered_with,
            self.snapshots_are_tampered_with,
            self.operator_is_killed,
            self.all_die_halfway,
            self.all_die_halfway,
            self.two_operators,
            self.disaster_in_a_change,
            self.replicas_die_halfway,
            self.spoilt_halfway,
            self.old_leader_sleeps_through,
            self.too_few_keepers,
            self.retired_certificate,
            self.keys_are_revoked,
            self.replica_is_removed,
        ]

    def everything_dies(self) -> None:
        self._stage.crash(self._cluster.nodes)
        self._recover("recover after a crash", self._stage.rng.choice([[], ["--full-replay"]]))

    def nothing_is_wrong(self) -> None:
        """Old replicas still take payments while the recovery begins."""
        self._stage.crash(self._stage.some_replicas(self._stage.rng.randint(0, 2)))
        self._recover("recover while running")

    def one_disk_is_spoilt(self) -> None:
        victim = self._stage.some_replicas(1)[0]
        self._stage.crash(self._cluster.nodes)
        episodes.spoil(self._stage, victim)
        self._recover("recover with a spoilt disk")

    def leader_is_ahead(self) -> None:
        """A cut-off leader's log ends in blocks that nobody else has, and others have moved on."""
        side = [self._cluster.leader()]
        with self._stage.partition(between(side, self._stage.others(side))):
            self._stage.linger(0.2, 2.5)
            self._stage.crash(self._cluster.nodes)
        self._recover("recover from diverged logs")

    def snapshots_are_tampered_with(self) -> None:
        self._stage.crash(self._cluster.nodes)
        how = self._stage.rng.choice(list(tampering.WAYS))
        for node in self._cluster.replicas:
            self._cluster.program.run(
                "sidecars", "--data", node.data, *self._cluster.sources().flags
            )
        forged = [tampering.apply(how, self._stage.rng, node.data) for node in self._cluster.nodes]
        first, *others = forged[: len(self._cluster.replicas)]
        on_all = {name: first[name] for name in set(first).intersection(*others)}
        self._recover("recover after tampering", how=how, forged=on_all)

    def too_few_keepers(self) -> None:
        """Two keepers are away, so the other three are enough only while none has restarted."""
        restarted, *away = self._stage.rng.sample(self._cluster.keepers, 3)
        self._cluster.pause(away)
        self._stage.crash([*self._cluster.replicas, restarted])
        self._must_refuse("too_few_keepers")
        self._recover("recover from a bare majority", ["--disks-intact"], banks=["disks_attested"])
        self._cluster.resume(away)

    def retired_certificate(self) -> None:
        """Going on from the parent would drop what its successor has acknowledged."""
        retired = self._stage.scratch / "retired.pem"
        shutil.copy(self._cluster.site.identity, retired)
        self._recover("recover, keeping the old certificate")
        self._cluster.site.wait_until_open()
        crashed = self._stage.rng.choice([[], self._cluster.nodes])
        self._stage.crash(crashed)
        self._must_refuse("stale_identity", ["--identity", str(retired)])
        self._cluster.start(crashed)

    def keys_are_revoked(self) -> None:
        """All die as the change gets its 200. Only the new operator's key may then recover."""
        outcasts = self._stage.outcasts
        new = outcasts.revoke_keys()
        self._stage.crash(self._cluster.nodes)
        if self._stage.rng.random() < 0.5:
            result = finish(self._begin())
            outcasts.note("the revoked operator's recovery", result.code, "not_admitted")
            self._stage.crash(self._cluster.nodes)
        self._cluster.copy_key(new, self._cluster.operator)
        try:
            self._recover("recover just after keys were revoked")
        except Stalled as stall:
            outcasts.note("the new operator's recovery", stall, "done")
            raise

    def replica_is_removed(self) -> None:
        """All die as the removal gets its 200. It comes back, and stays out of two recoveries.

        It comes back with the keys that it had, or one that had erased them would be no trial.
        """
        with self._stage.replacing_a_replica() as (node, _):
            keys = {key: key.read_bytes() for key in node.data.parent.glob("*.key")}
            self._stage.outcasts.remove(node)
            self._stage.crash(self._cluster.nodes)
            for when in ("just after", "again after"):
                report = self._recover(f"recover {when} a removal")
                self._cluster.kill([node])
                for key, secret in keys.items():
                    disks.overwrite(key, secret)
                    key.chmod(0o600)
                self._cluster.program.must(
                    "cluster", "start", "--dir", self._cluster.directory, node.name
                )
                self._stage.linger(1.5, 2.5)
                self._stage.outcasts.try_removed(node, report)

    def operator_is_killed(self) -> None:
        self._recover("recover, command killed", interruptions=self._interrupt(nodes_too=False))

    def all_die_halfway(self) -> None:
        self._recover("recover, all killed", interruptions=self._interrupt(nodes_too=True))

    def replicas_die_halfway(self) -> None:
        """The command lives on. It may finish, refuse, or leave them out, to be added again."""
        with self._stage.fault("replicas killed in a recovery", []):
            victims = self._stage.minority()
            process = self._begin()
            self._stage.linger(0, self._usual_seconds)
            self._cluster.kill(victims)
            left_out = finish(process).output.get("lost", [])
        if not set(left_out) <= {victim.name for victim in victims}:
            raise Stalled(f"a recovery left out replicas that were running: {left_out}")
        self._recover("recover after replicas died")
        for victim in victims:
            if victim.name in left_out:
                self._cluster.start([victim])
                self._cluster.program.must(*self._cluster.change_replicas("add", victim))

    def spoilt_halfway(self) -> None:
        """One disk forgets what an interrupted recovery wrote on it."""
        victim = self._stage.some_replicas(1)[0]
        self._stage.back_up(victim)
        killed = self._interrupt(nodes_too=True)
        episodes.spoil(self._stage, victim)
        self._recover("recover, disk spoilt halfway", interruptions=killed)

    def old_leader_sleeps_through(self) -> None:
        """It wakes under the retired identity, with requests waiting in its sockets."""
        sleeper = [self._cluster.leader()]
        self._cluster.pause(sleeper)
        self._recover("recover past a paused leader")
        self._cluster.resume(sleeper)

    def disaster_in_a_change(self) -> None:
        with self._stage.amid_a_change_of_replicas():
            self._stage.crash(self._cluster.nodes)
            self._recover("recover while replicas change")

    def two_operators(self) -> None:
        """Either command may lose and say so; then running it again finishes the job."""
        with self._stage.fault("two recoveries at once", []):
            first = self._begin()
            self._stage.linger(0, self._usual_seconds / 2)
            for process in [self._begin(), first]:
                finish(process)
        self._recover("recover after rivals")

    def _interrupt(self, nodes_too: bool) -> int:
        """Kills up to three recoveries at a step or a random moment. Counts those cut short."""
        rng, killed = self._stage.rng, 0
        for _ in range(rng.randint(1, 3)):
            if rng.random() < 0.4:
                process = self._begin(["--die-after", rng.choice(STEPS)])
                finish(process)
            else:
                process = self._begin()
                self._stage.linger(0, self._usual_seconds)
                process.kill()
            if nodes_too:
                self._cluster.kill(self._cluster.nodes)
            process.wait()
            if nodes_too:
                self._stage.crash(self._cluster.nodes)
            killed += process.returncode == -signal.SIGKILL
        return killed

    def _begin(self, flags: Sequence[str] = ()) -> "subprocess.Popen[bytes]":
        directory = self._cluster.directory
        return self._cluster.program.start("cluster", "recover", "--dir", directory, *flags)

    def _must_refuse(self, code: str, flags: Sequence[str] = ()) -> None:
        self._stage.record.add(Refusal(code, finish(self._begin(flags)).output))

    def _recover(
        self,
        name: str,
        flags: Sequence[str] = (),
        how: str = "none",
        forged: dict[str, str] | None = None,
        interruptions: int = 0,
        banks: Outcomes = BY_ITSELF,
    ) -> Json:
        anchor = signers.of_certificate(self._cluster.site.identity)
        with self._stage.fault(name, []):
            start = time.monotonic()
            result = finish(self._begin(flags))
            end = time.monotonic()
        if result.status != 0:
            raise Stalled(f"{name}: {result}")
        self._usual_seconds = min(end - start, 2.0)
        self._stage.record.add(
            Restore("recovery", start, end, result.output, how, forged or {}, anchor, interruptions)
        )
        self._stage.followers.catch_up(name, result.output["fingerprint"], banks)
        self._stage.outcasts.try_recovered(result.output)
        return result.output
