"""A service on other machines, as its office knows it: by its own files, and by HTTPS."""

import json
import shutil
import tarfile
import tomllib
from collections.abc import Mapping, Sequence
from itertools import cycle
from pathlib import Path

from kedge_checker.clients.site import Site, wait_for
from kedge_checker.faults import losses
from kedge_checker.faults.cluster import Cluster, Node, urls
from kedge_checker.machines.timetable import MIRRORS, REPLICAS, SITES, name_of
from kedge_checker.program import Program


class Service(Cluster):
    """It cannot signal or start a node. `places` has each machine's URL."""

    def __init__(self, program: Program, directory: Path, places: list[str]) -> None:
        self.program = program
        self.directory = directory
        self.places = places
        self.handed_out = directory.parent / "handed-out"
        self.operator = directory / "operator"
        self.sites = {}
        self.former = []
        self.first_site = Site(directory.parent / "keys", self.at(REPLICAS), self.at(MIRRORS))
        self.site = self.first_site
        self._settings = directory.parent / "cluster.toml"

    def on_this_machine(self) -> list[Node]:
        return []

    def at(self, places: Sequence[int]) -> list[str]:
        return [self.places[place] for place in places]

    def named(self, places: Sequence[int]) -> list[Node]:
        return [node for node in self.nodes if node.url in self.at(places)]

    def found(self, archive: str, disk_budget: str) -> None:
        """In the words of release 0.1.0, which knows no sites."""
        banks = [f"bank{number + 1:02}" for number in range(losses.BANKS)]
        settings = {"banks": banks, "archive": archive, "disk_budget": disk_budget}
        tables = [_table("replicas", name=name_of(p, 1), url=self.places[p]) for p in REPLICAS]
        tables += [_table("mirrors", name=name_of(p, 1), url=self.places[p]) for p in MIRRORS]
        self._settings.write_text(_lines(settings) + "".join(tables))
        self.program.must("init", "--config", self._settings, "--dir", self.directory)
        self._hand_out_folders()
        (self.handed_out / "service.pem").symlink_to(self.directory / "service.pem")
        shutil.copytree(self.directory / "banks", self.site.keys / "banks")
        self.copy_key(self.operator, self.site.keys / "operator")
        self.site.identity.symlink_to(self.directory / "service.pem")

    def prepare(self, places: Sequence[int], generation: int) -> list[str]:
        """New spares take the URLs of lost machines. Returns their names."""
        new = {place: name_of(place, generation) for place in places}
        with self._settings.open("a") as settings:
            for place, name in new.items():
                settings.write(
                    _table("spares", name=name, url=self.places[place], site=SITES[place])
                )
        self.program.must("init", "--config", self._settings, "--dir", self.directory, "--add")
        self._hand_out_folders()
        return list(new.values())

    def hand_out_peers(self) -> None:
        """For each mirror, the tables that name the others."""
        mirrors = tomllib.loads((self.directory / "operator.toml").read_text())["mirrors"]
        for mirror in mirrors:
            tables = "".join(_table("peers", **other) for other in mirrors if other != mirror)
            (self.handed_out / "draft").write_text(tables)
            (self.handed_out / "draft").replace(self.handed_out / f"{mirror['name']}.peers")

    def look(self) -> None:
        """Learns from the ledger who serves, and sends the clients there."""
        with self.site.operator(self.places[: len(SITES)]) as operator:
            listed = operator.call("/v1/directory").json()
        self.replicas, self.spares, self.mirrors = (
            [Node(each["name"], role, each["url"], Path()) for each in listed.get(f"{role}s", [])]
            for role in ("replica", "spare", "mirror")
        )
        self.nodes = self.replicas + self.spares + self.mirrors
        self.site = Site(self.site.keys, urls(self.replicas), self.at(MIRRORS))
        homeless = [url for url in self.first_site.replicas if url not in self.site.replicas]
        self.site.note_moves(dict(zip(homeless, cycle(self.site.replicas))), afresh=True)

    def wait_until_dark(self, places: Sequence[int]) -> None:
        def dark() -> bool:
            return not any("role" in self.site.status(url) for url in self.at(places))

        wait_for(f"places {places} to go dark", dark)

    def wait_until_closed(self, places: Sequence[int]) -> None:
        """They have all started again, and cannot open."""

        def closed() -> bool:
            statuses = map(self.site.status, self.at(places))
            return all("role" in status and status["state"] != "open" for status in statuses)

        wait_for(f"places {places} to wait for a recovery", closed)

    def _hand_out_folders(self) -> None:
        self.handed_out.mkdir(exist_ok=True)
        for folder in list((self.directory / "nodes").iterdir()):
            with tarfile.open(self.handed_out / "draft", "w") as packed:
                packed.add(folder, ".")
            (self.handed_out / "draft").replace(self.handed_out / f"{folder.name}.tar")
            shutil.rmtree(folder)


def _table(role: str, **settings: object) -> str:
    return f"[[{role}]]\n{_lines(settings)}"


def _lines(settings: Mapping[str, object]) -> str:
    return "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
