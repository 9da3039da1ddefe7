"""Revokes keys and removes replicas, and then tries whether they still have any right."""

import contextlib
import json
import time
from pathlib import Path

from kedge.model import Json
from kedge.transport import Broken, Connection, Credentials, NotSent
from kedge_checker.faults import signers
from kedge_checker.faults.cluster import Cluster, Node, names
from kedge_checker.program import PATIENCE, Stalled
from kedge_checker.record import Trial, Writer

DEPARTED = "departed"
"""A bank that no payer uses, whose keys come and go."""
TRIAL_TIMEOUT = 10.0


class Outcasts:
    def __init__(self, cluster: Cluster, record: Writer, folder: Path) -> None:
        self._cluster = cluster
        self._record = record
        self._folder = folder
        self._revoked: list[Path] = []
        """Each key's path, without its suffix."""

    def revoke_keys(self) -> Path:
        """Revokes a bank's key and rotates the operator's. Returns the new one, at the 200."""
        cluster = self._cluster
        folder = self._folder / str(len(self._revoked))
        folder.mkdir(parents=True)
        bank, old, new = (folder / name for name in (DEPARTED, "old operator", "new operator"))
        cluster.new_key(bank)
        cluster.new_key(new)
        cluster.copy_key(cluster.operator, old)
        self._change({"add_bank": {"name": DEPARTED, "key": _fingerprint(bank)}})
        self._change(
            {"revoke_key": {"key": _fingerprint(bank)}},
            {"add_operator": {"key": _fingerprint(new)}},
            {"revoke_key": {"key": _fingerprint(old)}},
        )
        self._revoked += [bank, old]
        return new

    def remove(self, node: Node) -> None:
        """Returns at the 200, when the replica may well still vote."""
        self._change({"remove_replica": {"name": node.name}})

    def try_revoked_keys(self) -> None:
        """Every key that was ever revoked reads and writes, on every node that serves callers."""
        payment = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
        writes: dict[bool, tuple[str, Json]] = {
            True: ("/v1/payments", {"channel": "c", "sequence": 1, "payments": [payment]}),
            False: ("/v1/directory", {"changes": [{"remove_mirror": {"name": "none"}}]}),
        }
        for key in self._revoked:
            for node in (node for node in self._cluster.nodes if node.role != "keeper"):
                calls: list[tuple[str, Json | None]] = [("/v1/transactions?limit=1", None)]
                calls += [writes[key.name == DEPARTED]] * (node.role == "replica")
                for path, body in calls:
                    status = self._answer(key, node, path, body)
                    self.note(f"the revoked {key.name} key at {node.name}{path}", status, 403)

    def try_removed(self, node: Node, report: Json) -> None:
        """The replica runs, under the new certificate, and has had time to ask for its place."""
        site = self._cluster.site
        with site.operator([url for url in site.replicas if url != node.url]) as operator:
            listed = operator.call("/v1/directory").json()["replicas"]
            voters = operator.status()["voters"]
        who = f"the removed {node.name}"
        self.note(f"{who} is in the directory", any(e["name"] == node.name for e in listed), False)
        self.note(f"{who} votes", node.name in voters, False)
        self.note(f"{who} serves", site.status(node.url)["state"] == "open", False)
        self.note(f"{who} has the new service key", _holds_key(node, report), False)

    def try_recovered(self, report: Json, plan: Path | None = None) -> None:
        """The operators are the ones that were left, and only the seated have the new key."""
        cluster, seats = self._cluster, report["onto"]
        with cluster.site.operator([seat["url"] for seat in seats]) as operator:
            directory = operator.call("/v1/directory").json()
        several = list(cluster.directory.glob("operators/*.pem"))
        keys = {*several, cluster.operator, cluster.site.keys / "operator"}
        found = sorted(directory["operator"]), directory["operators_needed"]
        due = sorted(set(map(_fingerprint, keys))), 2 if several else 1
        self.note("the operators after a recovery, and how many must agree", found, due)
        if plan:
            planned = json.loads(plan.read_text())
            self.note("the operators of the plan", sorted(planned["holders"]), due[0])
            found_seats, due_seats = (
                sorted((seat["name"], seat["url"], seat["key"]) for seat in each)
                for each in (seats, planned["plan"]["recovery"]["onto"])
            )
            self.note("the seats, beside those of the plan", found_seats, due_seats)
        seated = {seat["name"] for seat in seats}
        self.note("the seats of removed machines", seated & set(names(cluster.former)), set())
        holders = {node.name for node in cluster.nodes + cluster.former if _holds_key(node, report)}
        self.note("the new service key is where the docs say", bool(holders), True)
        self.note("the machines that have it, and no seat", holders - seated, set())

    def note(self, trial: str, found: object, due: object) -> None:
        self._record.add(Trial("outcasts", trial, str(found), str(due)))

    def _change(self, *changes: Json) -> None:
        """Goes by the key that stays, so that a resend after a 504 is still admitted."""
        with self._cluster.site.operator(self._cluster.site.replicas) as operator:
            operator.call("/v1/directory", {"changes": changes})

    def _answer(self, key: Path, node: Node, path: str, body: Json | None) -> int:
        """The first status that says more than "try again"."""
        identity, deadline = self._cluster.site.identity, time.monotonic() + PATIENCE
        credentials = Credentials(identity, key.with_suffix(".pem"), key.with_suffix(".key"))
        with contextlib.closing(Connection(node.url, credentials, TRIAL_TIMEOUT)) as line:
            while time.monotonic() < deadline:
                with contextlib.suppress(NotSent, Broken):
                    if (status := line.send(path, body).status) not in (503, 504):
                        return status
                time.sleep(0.1)
        raise Stalled(f"{node.name} gave a revoked key no answer in {PATIENCE:.0f} s")


def _fingerprint(key: Path) -> str:
    return signers.fingerprint(key.with_suffix(".pem"))


def _holds_key(node: Node, report: Json) -> bool:
    return (node.data.parent / f"service-{report['fingerprint']}.key").exists()
