"""The record: a directory of JSON lines, one event a line, that the judge reads.

Times come from one machine's monotonic clock. An event's `start` is taken before anything is
sent and its `end` after the answer, so `a.end < b.start` means that `a` really came first.
"""

import io
import json
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, TypeVar, get_args

from kedge.model import Json
from kedge_checker import digests
from kedge_checker.ledger import Ledger

BROKEN = 0
"""In place of an HTTP status: the request was sent, and no answer came."""

OPERATOR = "operator"

UPGRADE = "upgrade from 0.1.0"
"""The name of a fault. Only a service that began under that release has it."""

TriedCheck = Literal["outcasts", "following", "archive", "alarms"]

ARCHIVE_LAG = 15.0
"""Seconds within which an acknowledged payment is promised to be in the archive."""


@dataclass(slots=True)
class Request:
    """A payment request, noted before its first attempt. Its references start with `id/`."""

    id: str
    bank: str
    channel: str
    sequence: int
    size: int
    terms: int
    """The digest of its payments."""
    conflicting: bool = False
    """It reuses a spent sequence number on purpose."""


@dataclass(slots=True)
class Attempt:
    """One sending of a request to one node."""

    request: str
    node: str
    start: float
    end: float
    status: int
    body: Json
    """For a 200, only what `acknowledgement` keeps."""


def acknowledgement(results: list[Json]) -> Json:
    seqnos = [result["seqno"] for result in results]
    return {"first": min(seqnos), "last": max(seqnos), "outcomes": digests.of_outcomes(results)}


@dataclass(slots=True)
class IdCall:
    """A worker is about to `pay`, `read` or `cancel` the payment with an id. Or another bank's is
    to `confirm` it, `refuse` it or `read as payee`."""

    verb: str
    bank: str
    id: str
    payment: Json
    start: float
    group: list[str] = field(default_factory=list)
    """All the ids of an atomic request."""


@dataclass(slots=True)
class IdAnswer:
    """What it was told, if it lived to hear it."""

    verb: str
    bank: str
    id: str
    payment: Json
    start: float
    end: float
    status: int
    body: Json


@dataclass(slots=True)
class Opened:
    """An account whose opening was acknowledged."""

    account: Json
    end: float


@dataclass(slots=True)
class Read:
    """An answered read of an `account`, a `channel`, a `page` or a `receipt`."""

    kind: str
    target: str
    caller: str
    node: str
    mirror: bool
    start: float
    end: float
    status: int
    body: Json


@dataclass(slots=True)
class Fault:
    """A fault, from when it struck until it was lifted, or why it could not be caused."""

    name: str
    nodes: list[str]
    start: float
    end: float
    cut_off: list[str] = field(default_factory=list)
    """The URLs of nodes that could reach no other node all that time."""
    skipped: str | None = None


@dataclass(slots=True)
class PowerLoss:
    """Within some fault, these nodes crashed and lost all that they had not synced."""

    nodes: list[str]


@dataclass(slots=True)
class Alarms:
    """What a node's status said `after` a fault, once the service was whole again."""

    node: str
    after: str
    at: float
    alarms: list[str]


@dataclass(slots=True)
class Restore:
    """A finished `recovery`, or a `drill` on a stopped disk, with the report that it printed."""

    kind: str
    start: float
    end: float
    report: Json
    tampering: str = "none"
    forged: dict[str, str] = field(default_factory=dict)
    """The snapshots that had a bad chain beside them on every disk: each one's name and signer."""
    anchor: str = ""
    """The key of the certificate that it was given."""
    interruptions: int = 0
    disk: str = ""
    """Drills with the same `disk` read the same ledger."""
    balances: dict[str, int] | None = None


@dataclass(slots=True)
class Refusal:
    """What a recovery said when the promises required it to refuse with the code `due`."""

    due: str
    output: Json


@dataclass(slots=True)
class Verified:
    """What `kedge verify` said about a saved receipt, against the last identity."""

    seqno: int
    genuine: bool
    """False if the checker altered the receipt first."""
    accepted: bool
    output: Json


@dataclass(slots=True)
class Reread:
    """A stretch of history that was read again `after` a fault, and one receipt from it."""

    after: str
    node: str
    first: int
    last: int
    proven: int
    """The seqno whose receipt was fetched."""
    digest: int = 0
    verified: Json = field(default_factory=dict)
    """What `kedge verify` said of the receipt."""
    error: str | None = None


@dataclass(slots=True)
class Trial:
    """Something that was tried for the sake of `check`: what was `found`, and what was `due`."""

    check: TriedCheck
    what: str
    found: str
    due: str


@dataclass(slots=True)
class Followed:
    """How a bank came by the certificate `after` a recovery. `code` is None if by itself."""

    bank: str
    after: str
    code: str | None
    allowed: list[str | None]
    output: Json


@dataclass(slots=True)
class LossAcknowledged:
    """From `start` to `end` a bank acknowledged the loss of a recovery that had ended `since`."""

    bank: str
    epoch: int
    after: int
    since: float
    start: float
    end: float


@dataclass(slots=True)
class TotalLoss:
    """A recovery from the archive alone, which kept the ledger up to the seqno `after`."""

    after: int
    report: Json
    recorded: Json
    """The last entry of `/v1/recoveries`."""
    told: Json
    """The refusal of a bank's page from beyond `after`."""
    requests: list[tuple[float, int, int, bool]]
    """For each of the last: its age at the disaster, last seqno and size, and if it was kept."""


@dataclass(slots=True)
class Stall:
    """The service or a command did not do, in ample time, what it had to."""

    what: str


@dataclass(slots=True)
class Final:
    """What one node served once the faults and the load had ended."""

    node: str
    differs_at: list[int]
    """The first seqno of each stretch in which its ledger was not the one collected."""
    balances: dict[str, int]


Event = (
    Request
    | Attempt
    | IdCall
    | IdAnswer
    | Opened
    | Read
    | Fault
    | PowerLoss
    | Alarms
    | Restore
    | Refusal
    | Verified
    | Reread
    | Trial
    | Followed
    | LossAcknowledged
    | TotalLoss
    | Stall
    | Final
)
KINDS = get_args(Event)
E = TypeVar("E", bound=Event)

LEDGER = "ledger.jsonl"


class Writer:
    """Appends events to one file of the record, from any thread."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._file = (directory / f"{name}.events").open("a", encoding="utf-8")
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        values = {name: getattr(event, name) for name in event.__slots__}
        line = json.dumps([type(event).__name__, values])
        with self._lock:
            self._file.write(line + "\n")
            self._file.flush()


@dataclass
class Record:
    """All events, and the ledger as the service gave it at the end."""

    events: list[Event]
    ledger: Ledger

    @staticmethod
    def load(directory: Path) -> "Record":
        kinds = {kind.__name__: kind for kind in KINDS}
        events = []
        for path in sorted(directory.glob("*.events")):
            with path.open(encoding="utf-8") as lines:
                # A worker may be killed in the middle of its last line.
                whole = (line for line in lines if line.endswith("\n"))
                events += [kinds[name](**values) for name, values in map(json.loads, whole)]
        ledger = directory / LEDGER
        return Record(events, Ledger(ledger.open("rb") if ledger.exists() else io.BytesIO()))

    def all(self, kind: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, kind)]
