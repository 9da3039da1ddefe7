"""Disasters that a service with keepers must end by itself, while the clients keep sending.

`recover_after` is on only meanwhile, since the other faults must be ridden out under one identity.
"""

import contextlib
import time
from collections.abc import Iterator

from kedge.model import Json
from kedge_checker.clients.site import wait_for
from kedge_checker.faults import episodes
from kedge_checker.faults.cluster import Node
from kedge_checker.faults.followers import BY_ITSELF
from kedge_checker.faults.keepers import some_keepers
from kedge_checker.faults.network import between
from kedge_checker.faults.stage import Stage
from kedge_checker.program import PATIENCE
from kedge_checker.record import Restore

RECOVER_AFTER = 1


def majority_is_lost(stage: Stage) -> None:
    """They return as spares. Then all that were seated in their place are lost too."""
    with _nobody_attends(stage):
        _lose(stage, "unattended, most replicas lost", _majority(stage))
        seated = {each["name"] for each in _command(stage, "directory")["replicas"]}
        everyone = [node for node in stage.cluster.replicas if node.name in seated]
        if len(stage.cluster.replicas) - len(everyone) >= 3:
            _lose(stage, "unattended, every replica lost", everyone)


def majority_is_cut_off(stage: Stage) -> None:
    """They still have a leader, and the clients still reach them."""
    with _nobody_attends(stage):
        side = _majority(stage)
        with contextlib.ExitStack() as healing:
            with _reopening(stage, "unattended, most replicas cut off", side):
                healing.enter_context(stage.partition(between(side, stage.others(side))))
            stage.linger()


def rescuers_die_halfway(stage: Stage) -> None:
    with _nobody_attends(stage):
        lost = _majority(stage)
        left = [node for node in stage.cluster.replicas if node not in lost]
        victims = stage.rng.sample(left, stage.rng.randint(1, len(left))) + some_keepers(stage, 1)
        with _reopening(stage, "unattended, killed halfway", lost + victims):
            stage.cluster.kill(lost)
            stage.linger(RECOVER_AFTER, RECOVER_AFTER + 0.3)
            stage.crash(victims)
            stage.cluster.start(victims)
        stage.cluster.start(lost)


DISASTERS = [majority_is_lost, majority_is_cut_off, rescuers_die_halfway]


def _majority(stage: Stage) -> list[Node]:
    return stage.some_replicas(stage.cluster.minority + 1)


def _lose(stage: Stage, name: str, lost: list[Node]) -> None:
    with _reopening(stage, name, lost):
        stage.crash(lost)
    for node in stage.rng.sample(lost, stage.rng.randint(0, len(lost))):
        episodes.spoil(stage, node)
    stage.cluster.start(lost)
    _wait_for_all(stage)


@contextlib.contextmanager
def _nobody_attends(stage: Stage) -> Iterator[None]:
    """Afterwards one `kedge apply` gives every replica its seat back."""
    _command(stage, "policy", "--recover-after", f"{RECOVER_AFTER}s")
    stage.cluster.site.wait_until_open()
    yield
    _wait_for_all(stage)
    _command(stage, "policy", "--recover-after", "off")
    _command(stage, "apply")


@contextlib.contextmanager
def _reopening(stage: Stage, name: str, nodes: list[Node]) -> Iterator[None]:
    """Ends once the service is open under a later identity, and every bank has followed."""
    earlier, start = len(_recoveries(stage)), time.monotonic()
    with stage.fault(name, nodes):
        yield
        wait_for(f"a recovery: {name}", lambda: len(_recoveries(stage)) > earlier)
    for each in _recoveries(stage)[earlier:]:
        report = {"seqno": each["last"], "epoch": each["epoch"] - 1}  # The one that it ended.
        stage.record.add(Restore("recovery", start, time.monotonic(), report))
        stage.note("following", f"the grounds of: {name}", [*each["completeness"]], ["quorum"])
    stage.followers.catch_up(name, each["fingerprint"], BY_ITSELF)


def _wait_for_all(stage: Stage) -> None:
    """Until every machine is a replica or a warm spare."""

    def are_back() -> bool:
        _recoveries(stage)
        statuses = (stage.cluster.site.status(node.url) for node in stage.cluster.replicas)
        return all(status["state"] == "open" for status in statuses)

    wait_for("the old replicas to rejoin", are_back)


def _recoveries(stage: Stage) -> list[Json]:
    """The command also brings the operator's certificate up to date."""
    return list(_command(stage, "recoveries")["recoveries"])


def _command(stage: Stage, *words: str) -> Json:
    cluster = stage.cluster
    return cluster.program.must(*words, "--dir", cluster.directory, "--timeout", int(PATIENCE) - 10)
