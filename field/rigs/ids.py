"""Payments with ids, sent as plain HTTPS requests."""

import os
import time
import uuid

from rigs.service import LONG, require, sealed_ends, within


def uuid7(ahead=0):
    """A UUIDv7 that is dated that many seconds from now."""
    number = int((time.time() + ahead) * 1000) << 80 | int.from_bytes(os.urandom(10))
    return str(uuid.UUID(int=number & ~(0xF << 76 | 3 << 62) | 7 << 76 | 2 << 62))


def mixed(count):
    """New ids, every other one a UUIDv7."""
    return [uuid7() if n % 2 else str(uuid.uuid4()) for n in range(count)]


def request(ids, amount=1):
    values = {"from": "A", "to": "B", "amount": amount, "currency": "EUR"}
    return {"payments": [{"id": id, **values} for id in ids]}


def send(service, ids, amount=1):
    status, reply = service.ask("/v1/payments", request(ids, amount), seconds=LONG)
    require(status == 200, f"a request with ids got {status} {reply}")
    return reply["results"]


def places(results):
    return {result["id"]: (result["seqno"], result["status"]) for result in results}


def fill(service, segments, each):
    """Seals that many segments of a service that cuts every `each`. Gives each id's place."""
    sent = {}
    for _ in range(segments):
        sent |= places(send(service, mixed(each)))
    service.seqno = max(seqno for seqno, _ in sent.values())
    return sent


def segment_of(seqno, folder):
    """The sealed segment that holds it. The service's own transactions may follow its payments."""
    end = min(end for end in sealed_ends(folder) if end >= seqno)
    (segment,) = folder.glob(f"ledger/*-{end:020}-*.segment")
    return segment


def standing(service, name):
    return service.status(name).get("ids") or {}


def is_tidy(service, name, runs):
    """Whether the node has sealed all, and has just that many runs, in use and on its disk.

    One that lags passes through the same number. A run's parts go only after its header.
    """
    data = service.data(name)
    if not service.is_current(name) or len(list(data.glob("ledger/*-open-*.segment"))) != 1:
        return False
    sealed, ids = len(sealed_ends(data)), standing(service, name)
    files = list(data.glob("ids/[0-9]*"))
    whole = {it.stem for it in files if it.suffix == ".run"}
    return (
        ids.get("ready")
        and (ids["runs"], ids["unstored_runs"], len(whole)) == (runs, 0, runs)
        and {it.stem for it in files} == whole
        and int(max(whole).split("-")[0]) >= sealed
    )


def until_tidy(service, runs):
    for name in service.names:
        is_done = within(LONG, lambda name=name: is_tidy(service, name, runs))
        require(is_done, f"{name} has not come to {runs} runs: {standing(service, name)}")
