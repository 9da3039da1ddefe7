"""Where the service is, and the keys with which to call it."""

import contextlib
import json
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

from kedge import Client, check
from kedge.model import Json
from kedge.transport import Broken, Connection, Credentials, NotSent
from kedge_checker.program import PATIENCE, Stalled
from kedge_checker.record import OPERATOR

MOVED = "moved.json"
TIMEOUT = 1.5
"""Short, so that clients give up on attempts that are later applied."""


def believe_the_oldest_release() -> None:
    """The timetable begins under 0.1.0, which gives every node this name, and revokes no mirror.

    It holds for every client of the process, so no import may do it.
    """
    check.REPLICA_NAMES.add("Kedge node")


def wait_for(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        if time.monotonic() > deadline:
            raise Stalled(f"waited {PATIENCE:.0f} s for {what}")
        time.sleep(0.1)


@dataclass(frozen=True)
class Site:
    """`keys` is laid out as `kedge cluster up` does: service.pem, operator.*, banks/NAME.*."""

    keys: Path
    replicas: list[str]
    mirrors: list[str]

    @property
    def identity(self) -> Path:
        return self.keys / "service.pem"

    @property
    def nodes(self) -> list[str]:
        return self.replicas + self.mirrors

    def banks(self) -> list[str]:
        return sorted(path.stem for path in (self.keys / "banks").glob("*.key"))

    def now_at(self, url: str) -> str:
        """The URL of the replica that has taken the place of the one that was first at `url`."""
        while url in (moved := self._moved()):
            url = moved[url]
        return url

    def note_moves(self, moves: dict[str, str], afresh: bool = False) -> None:
        draft = self.keys / "moved.new"
        draft.write_text(json.dumps(moves if afresh else self._moved() | moves))
        draft.replace(self.keys / MOVED)

    def _moved(self) -> dict[str, str]:
        file = self.keys / MOVED
        return dict(json.loads(file.read_text())) if file.exists() else {}

    def own_identity(self, bank: str) -> Path:
        """Where a bank that follows by itself keeps the service's certificate."""
        return self.keys / "banks" / f"{bank}.service"

    def gateway_identity(self, bank: str) -> Path:
        return self.keys / "gateways" / bank / "service.pem"

    def banks_identities(self) -> list[Path]:
        """Every copy of the certificate that is to keep itself current."""
        copies = (
            place(b) for b in self.banks() for place in (self.own_identity, self.gateway_identity)
        )
        return list(filter(Path.exists, copies))

    def note_checkpoint(self, caller: str, seqno: int, root: str) -> None:
        """Each process keeps the newest that it was given, as a bank's books would."""
        file = self.keys / "checkpoints" / f"{caller}.{os.getpid()}"
        file.parent.mkdir(exist_ok=True)
        draft = file.with_name(f"new.{file.name}")
        draft.write_text(f"{seqno}:{root}")
        draft.replace(file)

    def newest_checkpoint(self, caller: str) -> str:
        noted = (file.read_text() for file in self.keys.glob(f"checkpoints/{caller}.*"))
        return max(noted, key=lambda checkpoint: int(checkpoint.partition(":")[0]))

    def identity_of(self, caller: str) -> Path:
        own = self.own_identity(caller)
        return own if own.exists() else self.identity

    def credentials(self, caller: str, identity: Path | None = None) -> Credentials:
        folder = self.keys if caller == OPERATOR else self.keys / "banks"
        return Credentials(
            identity or self.identity_of(caller), folder / f"{caller}.pem", folder / f"{caller}.key"
        )

    def operator(self, urls: list[str]) -> AbstractContextManager[Client]:
        return self.client(OPERATOR, urls)

    @contextlib.contextmanager
    def client(self, caller: str, urls: list[str]) -> Iterator[Client]:
        """It gets a copy of today's certificate, since a client may write to and beside its own."""
        believe_the_oldest_release()
        with tempfile.TemporaryDirectory() as scratch:
            keys = self.credentials(caller, Path(shutil.copy(self.identity, scratch)))
            with Client(
                urls,
                identity=keys.identity,
                certificate=keys.certificate,
                key=keys.key,
                patience=PATIENCE,
            ) as client:
                yield client

    def status(self, url: str) -> Json:
        """The node's status under today's identity, or `{"state": why there is none}`."""
        with contextlib.closing(Connection(url, self.credentials(OPERATOR), TIMEOUT)) as node:
            try:
                response = node.send("/v1/status")
            except (NotSent, Broken) as error:
                return {"state": str(error)}
        return response.json() if response.status == 200 else {"state": repr(response)}

    def wait_until_open(
        self, or_refilling: bool = False, meanwhile: Callable[[], None] = lambda: None
    ) -> None:
        """Returns once every node is open and has seen a commit made after this call.

        One that is refilling serves already, but has yet to verify its history.
        """
        deadline = time.monotonic() + PATIENCE
        first: int | None = None
        while True:
            meanwhile()
            statuses = {url: self.status(url) for url in self.nodes}
            if all(
                each["state"] == "open" or (or_refilling and each.get("refilling"))
                for each in statuses.values()
            ):
                commits = [each["commit"] for each in statuses.values()]
                first = max(commits) if first is None else first
                if min(commits) > first:
                    return
            if time.monotonic() > deadline:
                raise Stalled(f"no progress {PATIENCE:.0f} s after the fault ended: {statuses}")
            time.sleep(0.1)
