"""One disk, link or archive that is slow, hangs or drops large packets."""

import threading
import time
from typing import NamedTuple

from rigs.bucket import Bucket
from rigs.disks import hang_disks, mend_disks, slow_disks

# What is usual, and so what is slowed down: seconds, and bytes a second.
SYNC, ROUND_TRIP, RATE, REQUEST = 0.005, 0.002, 125_000_000, 0.03
HUNG, NARROW = "hung", "drops-large-packets"


class Fault(NamedTuple):
    """`whose` is a role, or `every` node. `how` is a factor, `HUNG` or `NARROW`."""

    whose: str
    part: str
    how: int | str

    def __str__(self):
        return f"{self.whose}-{self.part}-{self.how}"

    @property
    def is_slow(self):
        return isinstance(self.how, int)


def faults():
    ways = {"disk": (10, 100, HUNG), "link": (10, 100, HUNG, NARROW)}
    for part, hows in ways.items():
        for whose in "leader", "follower", "keeper":
            yield from (Fault(whose, part, how) for how in hows)
        yield from (Fault("every", part, how) for how in (10, 100))
    yield from (Fault("the", "archive", how) for how in ways["link"])


class SlowBucket:
    """Holds each request up before the bucket acts on it."""

    def __init__(self, site, bucket, monkeypatch):
        self.port, self.delay, self.answers = bucket.server_port, 0, threading.Event()
        self.answers.set()
        site.callback(self.answers.set)
        bucket.socket.listen(512)
        parse = Bucket.parse_request

        def parse_late(request):
            self.answers.wait()
            time.sleep(self.delay)
            return parse(request)

        monkeypatch.setattr(Bucket, "parse_request", parse_late)


def inflict(fault, service, names, archive):
    """Gives what mends it. A slow link needs `proxied`, and slows the calls to `names`."""
    network, ports = service.network, service.ports_of(*names)
    others = [port for port in service.ports.values() if port not in ports]
    match fault.part, fault.how:
        case "disk", how:
            if how == HUNG:
                hang_disks(service, *names)
            else:
                slow_disks(service, round(1000 * SYNC * how), *names)
            return lambda: mend_disks(service, *names)
        case "link", int(factor):
            for link in map(service.links.get, names):
                link.rate, link.delay = RATE / factor, ROUND_TRIP * factor / 2
            return service.slow_down
        case "archive", int(factor):
            archive.delay = REQUEST * factor
            return lambda: setattr(archive, "delay", 0)
        case "archive", how if how == HUNG:
            archive.answers.clear()
            return archive.answers.set
        case "archive", _:
            network.drop_large_packets([archive.port])
        case "link", how if how == HUNG:
            network.cut(ports, others)
        case _:
            network.drop_large_packets(ports)
    return network.heal
