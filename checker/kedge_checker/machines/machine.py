"""One replica's, spare's or mirror's machine: it runs its node, and harms it when that is due."""

import contextlib
import fcntl
import io
import os
import shutil
import signal
import subprocess
import tarfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from kedge_checker.clients.site import wait_for
from kedge_checker.faults import disks, forgery
from kedge_checker.faults.losses import FALSE, TRUE
from kedge_checker.lost_list import SOUND, LostList
from kedge_checker.machines.timetable import name_of
from kedge_checker.program import Program
from kedge_checker.record import Trial, Writer


@dataclass(frozen=True)
class Machine:
    place: int
    home: Path
    """On the disk that loses power."""
    logs: Path
    """Also gets what this machine adds to the record."""
    office: str
    """The URL of the folder in which the office hands out keys and certificates."""
    kedge: Path
    released: Path

    @property
    def _folder(self) -> Path:
        return self.home / "kedge"

    @property
    def _data(self) -> Path:
        return self._folder / "data"

    def install(self, generation: int, released: bool = False) -> None:
        self.lose_machine()
        packed = self._fetch(f"{name_of(self.place, generation)}.tar")
        with tarfile.open(fileobj=io.BytesIO(packed)) as folder:
            folder.extractall(self._folder, filter="tar")
        self._run_from_now_on(self.released if released else self.kedge)

    def upgrade(self) -> None:
        self._run_from_now_on(self.kedge)

    def take_certificate(self) -> None:
        draft = self._folder / "service.new"
        disks.overwrite(draft, self._fetch("service.pem"))
        draft.replace(self._folder / "service.pem")

    def take_peers(self) -> None:
        file = self._folder / "node.toml"
        more = self._fetch(f"{name_of(self.place, 1)}.peers")
        disks.overwrite(file, file.read_bytes() + b"\n" + more)
        os.sync()

    def start(self) -> None:
        """The node inherits a lock on its own log, which shows for as long as it lives."""
        with (self.logs / "node.log").open("a") as log:
            fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
            command = [self.home / "program", "node", "--config", self._folder / "node.toml"]
            node = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
        (self.logs / "pid").write_text(str(node.pid))

    def stop(self, number: signal.Signals = signal.SIGTERM) -> None:
        with (self.logs / "node.log").open("a") as log:
            try:
                fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                os.kill(int((self.logs / "pid").read_text()), number)
                fcntl.flock(log, fcntl.LOCK_EX)

    def kill(self) -> None:
        self.stop(signal.SIGKILL)

    def restart(self) -> None:
        self.kill()
        self.start()

    def lose_standing(self) -> None:
        """Its disk then counts for no more than a backup would."""
        self.kill()
        (self._data / "standing").unlink(missing_ok=True)
        self.start()

    def replace_disk(self) -> None:
        self.kill()
        disks.empty(self._data)
        self.start()

    def lose_machine(self) -> None:
        self.kill()
        shutil.rmtree(self._folder, ignore_errors=True)

    def falsify_log(self) -> None:
        forged = forgery.falsify_log(self._data, TRUE.encode(), FALSE.encode())
        self._note(Trial("archive", "the liar's log was falsified", str(forged), "True"))

    def list_lost(self) -> None:
        """It returns after a real loss, and finds out by itself what happened."""
        self.start()
        program, what = Program(self.kedge, self.logs / "lost.log"), f"in place {self.place}"

        def listed() -> LostList:
            return LostList.of(program, self._data, self.logs / "lost.csv")

        wait_for("the list of what was lost", lambda: bool(listed().payments))
        found, due = listed(), ["lost bank01", "lost bank02"]
        references = [reference for _, reference in found.payments]
        self._note(Trial("following", f"kedge lost {what}", str(references), str(due)))
        self._note(Trial("following", f"how kedge lost {what} ends", found.ending, SOUND))

    def _run_from_now_on(self, program: Path) -> None:
        (self.home / "program").unlink(missing_ok=True)
        (self.home / "program").symlink_to(program)
        os.sync()
        self.start()

    def _fetch(self, name: str) -> bytes:
        while True:
            with contextlib.suppress(OSError), urllib.request.urlopen(f"{self.office}/{name}") as r:
                return bytes(r.read())
            time.sleep(0.2)

    def _note(self, trial: Trial) -> None:
        Writer(self.logs, f"place{self.place}").add(trial)
