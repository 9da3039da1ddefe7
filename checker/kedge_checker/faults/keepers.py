"""Faults and disasters that aim at the keepers, or leave nothing else. None may lose a payment."""

from collections.abc import Callable

from kedge_checker.clients.site import wait_for
from kedge_checker.faults.cluster import Node
from kedge_checker.faults.disasters import Disasters
from kedge_checker.faults.network import between
from kedge_checker.faults.stage import Stage


def wait_until_all_count(stage: Stage) -> None:
    """One that slept through a recovery counts for a moment, under the identity that ended."""

    def all_count() -> bool:
        statuses = [stage.cluster.site.status(node.url) for node in stage.cluster.keepers]
        identities = {status.get("fingerprint") for status in statuses}
        return len(identities) <= 1 and all(
            (status.get("keeper") or {}).get("counts") for status in statuses
        )

    wait_for("every keeper to count", all_count)


def some_keepers(stage: Stage, most: int, least: int = 1) -> list[Node]:
    return stage.rng.sample(stage.cluster.keepers, stage.rng.randint(least, most))


def crash_keepers(stage: Stage) -> None:
    victims = some_keepers(stage, 5)
    with stage.fault("keepers crash", victims):
        stage.crash(victims)
        stage.linger()
        stage.cluster.start(victims)


def cut_off_keepers(stage: Stage) -> None:
    victims = some_keepers(stage, 3)
    with (
        stage.partition(between(victims, stage.others(victims))),
        stage.fault("keepers are cut off", victims),
    ):
        stage.linger()


def spoil_a_keeper(stage: Stage) -> None:
    """Two others have slept through the last payments, so it is one of only three that had them."""
    victim, *sleepers = some_keepers(stage, 3, least=3)
    with stage.fault("a keeper's disk is spoilt", [victim, *sleepers]):
        stage.cluster.pause(sleepers)
        stage.linger(0.2, 1)
        stage.crash([victim, *sleepers])
        stage.rng.choice([stage.roll_back, stage.empty])(victim)
        stage.cluster.start([victim, *sleepers])


FAULTS = [crash_keepers, cut_off_keepers, spoil_a_keeper]


class KeeperDisasters(Disasters):
    def all(self) -> list[Callable[[], None]]:
        return [
            self.every_replica_is_emptied,
            self.every_replica_is_rolled_back,
            self.two_keepers_sleep_through,
            self.a_keeper_is_rolled_back_too,
            self.everything_dies,
            self.nothing_is_wrong,
            self.leader_is_ahead,
            self.operator_is_killed,
            self.all_die_halfway,
            self.two_operators,
            self.old_leader_sleeps_through,
            self.retired_certificate,
            self.keys_are_revoked,
        ]

    def every_replica_is_emptied(self) -> None:
        self._spoil_replicas(self._stage.empty)
        self._recover("recover onto empty disks")

    def every_replica_is_rolled_back(self) -> None:
        """They run for a while with what they have, and must answer nothing from it."""
        for node in self._cluster.replicas:
            self._stage.back_up(node)
        self._stage.linger(0.5, 1)
        self._spoil_replicas(self._stage.roll_back)
        self._cluster.start(self._cluster.replicas)
        self._stage.linger()
        self._recover("recover from rolled-back disks")

    def two_keepers_sleep_through(self) -> None:
        sleepers = some_keepers(self._stage, 2, least=2)
        self._cluster.pause(sleepers)
        self._stage.linger(0.2, 1)
        self._spoil_replicas(self._stage.empty)
        self._recover("recover from three keepers")
        self._cluster.resume(sleepers)

    def a_keeper_is_rolled_back_too(self) -> None:
        self._spoil_replicas(self._stage.empty)
        (victim,) = some_keepers(self._stage, 1)
        self._stage.crash([victim])
        self._stage.roll_back(victim)
        self._recover("recover with a keeper rolled back")

    def _spoil_replicas(self, spoil: Callable[[Node], None]) -> None:
        self._stage.crash(self._cluster.replicas)
        for node in self._cluster.replicas:
            spoil(node)
