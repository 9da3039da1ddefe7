"""The operators' and the banks' share of the timetable. The record is kept here."""

import os
import random
import signal
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from kedge_checker.clients import load
from kedge_checker.clients.collect import collect, last_seqno
from kedge_checker.clients.gateway import Teller, introduce
from kedge_checker.clients.reread import reread
from kedge_checker.clients.site import wait_for
from kedge_checker.faults import impostors, losses, sites, sleeper, total_loss
from kedge_checker.faults.cluster import names
from kedge_checker.faults.stage import Stage
from kedge_checker.machines.service import Service
from kedge_checker.machines.timetable import REPLICAS, SITES, A, B, C, D, name_of
from kedge_checker.program import Program
from kedge_checker.record import UPGRADE, Fault, PowerLoss, Restore, Writer

ELSEWHERE = "the nodes are on other machines"
ONE_STRETCH_IN = 10


@dataclass(frozen=True)
class Settings:
    kedge: Path
    released: Path
    dir: Path
    places: list[str]
    archive: str
    disk_budget: str
    rate: float
    bulk_rate: float
    seed: int


class Office:
    copies = 2
    """How many nodes, in turn, serve each stretch of the final ledger."""

    def __init__(self, settings: Settings, part: int) -> None:
        home = settings.dir
        self._settings = settings
        self._record = Writer(home, f"faults{part}")
        program = Program(settings.released if part == 1 else settings.kedge, home / "commands.log")
        self._service = Service(program, home / "office", settings.places)
        (scratch := home / f"part{part}").mkdir()
        rng = random.Random(f"{settings.seed} {part}")
        self._stage = Stage(self._service, rng, self._record, scratch, ELSEWHERE, ELSEWHERE, True)
        self._disasters = sites.SiteDisasters(self._stage)
        self._tellers: list[Teller] = []
        self._opened = home / "opened"
        """Kept from part to part, since a gateway's certificate stays that of an early identity."""
        if part > 1:
            self._disasters.opened.update(self._opened.read_text().split())
            self._service.look()
        if part == 2:
            self._stage.followers.start()

    def close(self) -> None:
        self._opened.write_text("\n".join(self._disasters.opened))
        self._stage.followers.stop()
        for teller in self._tellers:
            teller.crash()

    def set_up(self) -> None:
        """The clients outlive this part of the timetable."""
        given, service = self._settings, self._service
        service.found(given.archive, given.disk_budget)
        service.look()
        offered = load.Load(given.rate, given.bulk_rate, given.seed, gateways=True)
        clients = subprocess.Popen(load.command(service.first_site, given.dir, offered))
        (given.dir / "clients.pid").write_text(str(clients.pid))

    def ride_out(self, name: str, places: Sequence[int], power_loss: bool = False) -> None:
        service = self._service
        with self._stage.fault(name, service.named(places)):
            replace(service.site, mirrors=service.at(places)).wait_until_open(or_refilling=True)
        if power_loss:
            self._record.add(PowerLoss(names(service.named(places))))

    def see_a_wave_through(self, places: Sequence[int]) -> None:
        with self._stage.fault("a wave of new disks", self._service.named(places)):
            self._service.site.wait_until_open()

    def note_cut(self, places: Sequence[int], seconds: float) -> None:
        with self._stage.fault("cut off", self._service.named(places), cut_off=True):
            time.sleep(seconds)

    def recover_by_hand(self) -> None:
        """A certificate from 0.1.0 names no replicas, so all are handed the next."""
        with self._stage.fault("recover, and hand out the certificate", []):
            self._recover()

    def upgrade(self) -> None:
        service = self._service
        service.program = replace(service.program, path=self._settings.kedge)
        self.ride_out(UPGRADE, REPLICAS)

    def prepare(self, places: Sequence[int], generation: int) -> None:
        self._prepared = self._service.prepare(places, generation)

    def introduce_mirrors(self) -> None:
        """An emptied mirror knows only its `peers`, and the first replicas will all be gone."""
        self._service.hand_out_peers()

    def adopt_sites(self) -> None:
        """From here on two of three operators approve, and nobody is handed a certificate."""
        service, keys = self._service, self._service.directory / "operators"

        def change(*words: object) -> None:
            service.program.must(*words, "--dir", service.directory)

        change("policy", "--site", ",".join(f"{name_of(p, 1)}={SITES[p]}" for p in REPLICAS))
        change("spare", "add", *self._prepared)
        change("policy", "--sites-needed", sites.SITES_NEEDED)
        keys.mkdir(exist_ok=True)
        service.copy_key(service.operator, keys / "operator1")
        for key in (keys / "operator2", keys / "operator3"):
            service.new_key(key)
            change("key", "add", "--operator", key.with_suffix(".pem"))
        change("policy", *sites.CAPS)
        change("key", "require", 2)
        self._stage.operators.change("policy", "--banks-follow", "approved")
        service.look()
        for bank in service.site.banks():
            introduce(service.site, bank)
        self._stage.followers.start()

    def reread(self, after: str) -> None:
        self._reread(after, last_seqno(self._service.site))

    def drill(self) -> None:
        impostors.drill_on_the_spares(self._stage)

    def lapsed_plan(self) -> None:
        impostors.lapsed_plan(self._stage)

    def recover_signed(self) -> None:
        operators, name = self._stage.operators, "recover while running"
        with self._stage.fault(name, []):
            plan = operators.plan(operators.recover)
            operators.approve(plan, 1, 2)
            fingerprint = self._recover("--approved", plan)
        self._stage.followers.catch_up(name, fingerprint, [None])
        self._service.site.wait_until_open(or_refilling=True)

    def recover_approved(self, power_loss: bool) -> None:
        service = self._service
        service.wait_until_closed(REPLICAS)
        if power_loss:
            self._record.add(PowerLoss(names(service.replicas)))
        with self._stage.fault("too few disks count", service.replicas):
            recovered = self._disasters.recover([], "--onto", *names(service.replicas))
        self._disasters.follow("too few disks counted", recovered)

    def lose_sites(self, what: str, places: Sequence[int]) -> None:
        service, victims = self._service, self._service.named(places)
        service.wait_until_dark(places)
        self._record.add(PowerLoss(names(victims)))
        with self._stage.fault(f"lose {what}", victims):
            recovered = self._disasters.recover(victims)
        service.look()
        self._disasters.follow(f"lose {what}", recovered)

    def rebuild(self, places: Sequence[int], voting: Sequence[int]) -> None:
        service, change = self._service, self._stage.operators.change
        change("spare", "add", *self._prepared)
        service.look()
        for node in service.named(voting):
            change("replica", "add", node.name)
        change("policy", "--sites-needed", sites.SITES_NEEDED)
        service.look()
        self.ride_out("new machines join", places)

    def put_sleeper_to_bed(self) -> None:
        """Its client must keep running, so it wakes in the same part."""
        self._asleep = sleeper.fall_asleep(self._stage)

    def wake_sleeper(self) -> None:
        sleeper.wake(self._stage, self._asleep)

    def collect(self) -> None:
        home, service = self._settings.dir, self._service
        self.close()
        clients = int((home / "clients.pid").read_text())
        os.kill(clients, signal.SIGTERM)
        command_line = Path(f"/proc/{clients}/cmdline")
        wait_for("the clients", lambda: not (command_line.exists() and command_line.read_bytes()))
        collect(service.site, home, service.program, self.copies)

    def hire_tellers(self) -> None:
        self._collected = last_seqno(self._service.site)
        self._tellers = losses.hire_tellers(self._stage)
        losses.pay_everywhere(self._stage, self._tellers, "before the archive went")

    def pay_onto_mirrors(self) -> None:
        self._paid = losses.pay_everywhere(self._stage, self._tellers, losses.ON_MIRRORS)

    def tell_the_liar_more(self) -> None:
        losses.open_the_account_to_falsify(self._stage, self._tellers[0].bank)

    def recover_from_mirrors(self) -> None:
        service, onto = self._service, names(self._service.replicas)
        service.wait_until_closed(REPLICAS)
        with self._stage.fault(losses.ONLY_MIRRORS, service.replicas + service.spares):
            losses.recover_from_mirrors(self._stage, self._paid, "--onto", *onto)
        losses.must_keep_what_mirrors_had(self._stage, self._tellers, self._collected)
        self._disasters.acknowledge(time.monotonic())

    def need_two_sites(self) -> None:
        self._loss = losses.RealLoss(self._stage, self._tellers)

    def pay_in_the_cut(self) -> None:
        self._loss.pay()

    def accept_the_loss(self) -> None:
        service, victims = self._service, self._service.named(A + B)
        service.wait_until_dark(A + B)
        self._record.add(PowerLoss(names(victims)))
        with self._stage.fault(losses.REAL_LOSS, victims):
            self._loss.accept()
        service.look()
        self._loss.exactly_the_told_must_halt()

    def lose_every_disk(self) -> None:
        stage, service = self._stage, self._service
        self._disasters.acknowledge(time.monotonic())
        paid = total_loss.pay(stage)
        service.wait_until_dark(C)
        struck = time.monotonic()
        self._record.add(Fault(total_loss.NAME, names(service.nodes), struck, struck))
        self._record.add(PowerLoss(names(service.nodes)))
        service.wait_until_closed(C + D)
        after = stage.operators.offer()["last"]
        report = stage.operators.accept(after)
        service.look()
        total_loss.note(stage, paid, struck, after, report, self._collected)
        self._reread(total_loss.NAME, self._collected)

    def _reread(self, after: str, last: int) -> None:
        """All of it would take 90 s, and the next fault would not wait."""
        site, program = self._service.site, self._service.program
        reread(site, program, self._record, after, last, ONE_STRETCH_IN)

    def _recover(self, *flags: object) -> str:
        start = time.monotonic()
        report = self._service.program.must(*self._stage.operators.recover, *flags)
        self._record.add(Restore("recovery", start, time.monotonic(), report))
        return str(report["fingerprint"])
