"""Partitions between processes that share a loopback interface. Only for use in the sandbox.

The firewall cannot tell which process a packet comes from, so during a partition it drops all
that carry data, and a thread keeps admitting the connections whose owners may talk. A new
connection is thus delayed for a moment, and no byte ever crosses a cut. Handshakes and bare
acknowledgements (52 bytes) pass, so that a one-way cut stays one-way. Clients reach everyone.
"""

import contextlib
import subprocess
import threading
from collections.abc import Iterable, Iterator
from itertools import product
from pathlib import Path

from kedge_checker.faults.cluster import Cluster, Node

Cuts = set[tuple[Node, Node]]
"""Pairs of a sender and the receiver that does not hear it."""

Flow = tuple[int, int]
"""A source port and a destination port."""

RULES = """
add table inet partition
delete table inet partition
table inet partition {
  set admitted { type inet_service . inet_service; elements = { %s } }
  chain input {
    type filter hook input priority 0
    tcp flags & (syn | rst) != 0 accept
    ip length 52 accept
    tcp sport . tcp dport != @admitted drop
  }
}
"""
UNSENT = """
table inet unsent {
  chain input {
    type filter hook input priority 0
    tcp sport . tcp dport { %s } drop
  }
}
"""
POLL = 0.02


def one_way(senders: Iterable[Node], receivers: Iterable[Node]) -> Cuts:
    return set(product(senders, receivers))


def between(side: list[Node], other: list[Node]) -> Cuts:
    return one_way(side, other) | one_way(other, side)


@contextlib.contextmanager
def partition(cluster: Cluster, cuts: Cuts) -> Iterator[None]:
    gate = _Gate(cluster, cuts)
    gate.update()
    healed = threading.Event()

    def keep_updating() -> None:
        while not healed.wait(POLL):
            gate.update()

    thread = threading.Thread(target=keep_updating)
    thread.start()
    try:
        yield
    finally:
        healed.set()
        thread.join()
        _nft("delete table inet partition")


@contextlib.contextmanager
def unsent_data_lost() -> Iterator[None]:
    """Enter this before a partition heals, or the sockets of the dead deliver what they hold."""
    flows = {(0, 0)}
    for columns in _sockets():
        if columns[9] == "0" and int(columns[4].partition(":")[0], 16):  # No owner, and a queue.
            flows.add(_flow(columns))
    _nft(UNSENT % ", ".join(f"{a} . {b}" for a, b in flows))
    try:
        yield
    finally:
        _nft("delete table inet unsent")


class _Gate:
    def __init__(self, cluster: Cluster, cuts: Cuts) -> None:
        self._cluster = cluster
        self._cuts = cuts
        self._listeners = {int(node.url.rpartition(":")[2]): node for node in cluster.nodes}
        self._admitted: set[Flow] | None = None
        self._nodes: dict[int, Node] = {}
        """Each pid stays, since a dying process loses its command line before its sockets."""

    def update(self) -> None:
        admitted = set(self._allowed_flows())
        if admitted != self._admitted:
            _nft(RULES % ", ".join(f"{a} . {b}" for a, b in admitted | {(0, 0)}))
            self._admitted = admitted

    def _allowed_flows(self) -> Iterator[Flow]:
        owners = _socket_owners()
        nodes = self._nodes
        nodes.update((pid, node) for node, pid in self._cluster.pids().items())
        for columns in _sockets():
            port, server_port = _flow(columns)
            server, pid = self._listeners.get(server_port), owners.get(f"socket:[{columns[9]}]")
            if server is None or pid is None:
                continue
            if (nodes.get(pid), server) not in self._cuts:
                yield port, server_port
            if (server, nodes.get(pid)) not in self._cuts:
                yield server_port, port


def _sockets() -> list[list[str]]:
    return [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]


def _flow(columns: list[str]) -> Flow:
    source, destination = (int(each.partition(":")[2], 16) for each in columns[1:3])
    return source, destination


def _socket_owners() -> dict[str, int]:
    owners = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            for descriptor in (process / "fd").iterdir():
                with contextlib.suppress(OSError):
                    owners[str(descriptor.readlink())] = int(process.name)
    return owners


def _nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)
