"""A local cluster, driven through the `kedge` program, `cluster.json` and signals alone."""

import contextlib
import json
import os
import shutil
import signal
import time
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path

from kedge_checker.clients.site import Site
from kedge_checker.program import Program, Sources

ARCHIVE = "archive"


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    url: str
    data: Path


class Cluster:
    def __init__(self, program: Program, directory: Path, sites: str = "") -> None:
        """`sites` has a letter for each replica, and then for each spare."""
        self.program = program
        self.directory = directory
        self.nodes = self._listed()
        self.former: list[Node] = []
        """Removed replicas. One that missed its removal keeps its keys and disk, and runs on."""
        self.leaving: Node | None = None
        """A replica whose removal may have begun, so that it may erase its keys and exit."""
        self.replicas = [node for node in self.nodes if node.role == "replica"]
        self.mirrors = [node for node in self.nodes if node.role == "mirror"]
        self.spares = [node for node in self.nodes if node.role == "spare"]
        self.keepers = [node for node in self.nodes if node.role == "keeper"]
        self.sites = dict(zip(self.replicas + self.spares, sites, strict=False))
        self.minority = (len(self.replicas) - 1) // 2
        self.operator = directory / "operator"
        """The key with which commands are given, without its suffix."""
        self.site = Site(directory.parent / "keys", urls(self.replicas), urls(self.mirrors))
        self.first_site = self.site

    def sources(self) -> Sources:
        archive = self.directory / ARCHIVE
        return Sources(self.site.identity, archive if archive.exists() else None)

    def pids(self) -> dict[Node, int]:
        """The nodes that are running now, by their command lines.

        `cluster.json` may lack one that a killed command started, or list a pid that has gone to
        a stranger, which must never get a signal.
        """
        known = self.nodes + self.former
        configs = {os.fsencode(node.data.parent / "node.toml"): node for node in known}
        found = {}
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                for argument in (process / "cmdline").read_bytes().split(b"\0"):
                    if argument in configs:
                        found[configs[argument]] = int(process.name)
        return found

    def leader(self) -> Node:
        """The replica that says it leads, or any if none does at the moment."""
        leads = (n for n in self.replicas if self.site.status(n.url).get("role") == "leader")
        return next(leads, self.replicas[0])

    def signal(self, nodes: Iterable[Node], number: signal.Signals) -> list[int]:
        running = self.pids()
        pids = [running[node] for node in nodes if node in running]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def kill(self, nodes: Iterable[Node]) -> None:
        for pid in self.signal(nodes, signal.SIGKILL):
            while _thread_states(pid) - {"Z", "X"}:
                time.sleep(0.005)

    def pause(self, nodes: Iterable[Node]) -> None:
        for pid in self.signal(nodes, signal.SIGSTOP):
            while _thread_states(pid) - {"T", "Z", "X"}:
                time.sleep(0.005)

    def resume(self, nodes: Iterable[Node]) -> None:
        self.signal(nodes, signal.SIGCONT)

    def start(self, nodes: Iterable[Node]) -> None:
        command, starting = ("cluster", "start", "--dir", self.directory), list(nodes)
        if staying := names(node for node in starting if node != self.leaving):
            self.program.must(*command, *staying)
        if self.leaving in starting:
            self.program.run(*command, self.leaving.name)

    def prepare_replica(self) -> Node:
        """Starts a new one, which no client knows of and which has not been added."""
        new = self._prepare()
        self.replicas.append(new)
        return new

    def prepare_spare(self, site: str) -> Node:
        new = self._prepare("--spare", "--site", site)
        self.spares.append(new)
        self.sites[new] = site
        return new

    def in_sites(self, sites: str) -> list[Node]:
        return [node for node in self.replicas + self.spares if self.sites[node] in sites]

    def site_without(self, absent: list[Node]) -> Site:
        present = [node for node in self.replicas if node not in absent]
        return Site(self.site.keys, urls(present), urls(self.mirrors))

    def write_off(self, lost: list[Node], voters: list[Node]) -> None:
        """Sends all clients to `voters`, some of which may have been spares."""
        self.former += lost
        self.nodes = [node for node in self.nodes if node not in lost]
        self.spares = [node for node in self.spares if node not in lost + voters]
        self.replicas = voters
        self.site = self.site_without([])
        homeless = [url for url in self.first_site.replicas if url not in self.site.replicas]
        self.site.note_moves(dict(zip(homeless, cycle(self.site.replicas))))

    def retire(self, old: Node, new: Node) -> None:
        """Sends the clients of a removed replica to the one in its place."""
        self.former.append(old)
        self.nodes.remove(old)
        self.replicas.remove(old)
        self.leaving = None
        self.site = self.site_without([])
        self.site.note_moves({old.url: new.url})

    def change_replicas(self, verb: str, node: Node) -> list[object]:
        """The command that will `add` or `remove` a replica."""
        return ["replica", verb, "--dir", self.directory, node.name]

    def new_key(self, path: Path) -> None:
        self.program.must("key", "new", path)

    @staticmethod
    def copy_key(source: Path, target: Path) -> None:
        for suffix in (".pem", ".key"):
            shutil.copy(source.with_suffix(suffix), target.with_suffix(suffix))

    def hand_out_keys(self) -> None:
        """The clients get an operator's key of their own, where the first one is rotated."""
        keys = self.site.keys
        shutil.copytree(self.directory / "banks", keys / "banks")
        (keys / "service.pem").symlink_to(self.directory / "service.pem")
        if self.sites:
            self.copy_key(self.operator, keys / "operator")
            return
        self.new_key(keys / "operator")
        self.program.must(
            "key", "add", "--dir", self.directory, "--operator", keys / "operator.pem"
        )

    def _prepare(self, *flags: str) -> Node:
        known = names(self._listed())
        self.program.must("cluster", "add", "--dir", self.directory, *flags)
        (new,) = (node for node in self._listed() if node.name not in known)
        self.nodes.append(new)
        return new

    def _listed(self) -> list[Node]:
        listed = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [Node(e["name"], e["role"], e["url"], Path(e["data"])) for e in listed]


def names(nodes: Iterable[Node]) -> list[str]:
    return [node.name for node in nodes]


def urls(nodes: Iterable[Node]) -> list[str]:
    return [node.url for node in nodes]


def _thread_states(pid: int) -> set[str]:
    states = set()
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                states.add((task / "stat").read_text().rpartition(")")[2].split()[0])
    return states
