"""Plays the whole timetable on one machine, and reads all of history from every replica.

Here one clock serves all, so it can stand still while an act runs over.
"""

import os
import shutil
import subprocess
import sys
import time
import traceback
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, closing
from dataclasses import replace
from functools import partial

from kedge_checker.clients.reread import reread
from kedge_checker.clients.site import wait_for
from kedge_checker.faults.volumes import Volume
from kedge_checker.machines import hosts
from kedge_checker.machines.hosts import OFFICE_ADDRESS, Hands, Host, address_of
from kedge_checker.machines.machine import Machine
from kedge_checker.machines.office import Office, Settings
from kedge_checker.machines.timetable import LIAR, OFFICE, PARTS, Outside, Step
from kedge_checker.record import Stall, Writer

PLACES = range(LIAR + 1)
S3_PLACE = len(PLACES)
URLS = [f"https://{address_of(place)}:7400" for place in PLACES]
ARCHIVE = "s3://ledgers/payments"
OFFICE_PORT = 8000
LOOKS_AHEAD = {"set_up": 1, "lose_sites": 1, "lose_every_disk": 30}
"""The office's acts that wait for the steps of the next so many seconds."""


class ThoroughOffice(Office):
    copies = len(PLACES)

    def _reread(self, after: str, last: int) -> None:
        site, program = self._service.site, self._service.program
        for replica in site.replicas:
            reread(replace(site, replicas=[replica]), program, self._record, after, last)


def play(settings: Settings) -> None:
    """Leaves the record in `settings.dir`. Only for use in the sandbox."""
    hosts.lay_the_network()
    with ExitStack() as stack:
        _provide_s3(settings, stack.enter_context(closing(Hands())))
        _hand_out(settings)
        stage = _Places(settings, stack)
        for number in PARTS:
            with closing(ThoroughOffice(settings, number)) as office:
                held = stage.play(number, office)
            print(f"in part {number} the clock stood still for {held:.0f} s", flush=True)


class _Places:
    def __init__(self, settings: Settings, stack: ExitStack) -> None:
        self._settings = settings
        self._office = stack.enter_context(ThreadPoolExecutor(1))
        self._hands = [stack.enter_context(closing(Hands())) for _ in PLACES]
        self._hosts = [self._host(place, stack) for place in PLACES]
        self._off = set(PLACES)

    def play(self, number: int, office: Office) -> float:
        """Returns the seconds for which acts that ran over held the next steps up."""
        wait(self._cause(Outside(0, sorted(self._off), "on")))
        begun, held = time.monotonic(), 0.0
        acts: list[tuple[float, Future[None]]] = []
        for step in PARTS[number]:
            time.sleep(max(0, begun + held + step.at - time.monotonic()))
            wait(act for ends_after, act in acts if ends_after < step.at)
            held = max(held, time.monotonic() - begun - step.at)
            print(f"{number}: at {step.at}, {held:.0f} s late: {step[1:]}", flush=True)
            for act in self._cause(step) if isinstance(step, Outside) else self._do(step, office):
                act.add_done_callback(partial(self._note_failure, step))
                acts.append((step.at + LOOKS_AHEAD.get(step.act, 0), act))
        wait(act for _, act in acts)
        return held

    def _do(self, step: Step, office: Office) -> list[Future[None]]:
        if OFFICE in step.places:
            return [self._office.submit(getattr(office, step.act), *step.arguments)]
        return [
            self._hands[place].do(getattr(self._hosts[place].machine, step.act), *step.arguments)
            for place in step.places
        ]

    def _cause(self, outside: Outside) -> list[Future[None]]:
        if outside.fault in ("power", "destroy"):
            self._off |= set(outside.places)
        elif outside.fault == "on":
            self._off -= set(outside.places)
        given: dict[str, list[object]] = {"on": [outside.act], "cut": [outside.places]}
        arguments = given.get(outside.fault, [])
        return [
            self._hands[place].do(getattr(self._hosts[place], outside.fault), *arguments)
            for place in outside.places
        ]

    def _note_failure(self, step: Step | Outside, act: Future[None]) -> None:
        if stall := act.exception():
            traceback.print_exception(stall)
            Writer(self._settings.dir, "stalls").add(Stall(f"{step}: {stall!r}"))

    def _host(self, place: int, stack: ExitStack) -> Host:
        given = self._settings
        logs = given.dir / "machines" / str(place)
        (home := logs / "home").mkdir(parents=True)
        office = f"http://{OFFICE_ADDRESS}:{OFFICE_PORT}"
        machine = Machine(place, home, logs, office, given.kedge, given.released)
        stack.callback(lambda: [shutil.copy(each, given.dir) for each in logs.glob("*.events")])
        volume = Volume(home)
        stack.callback(volume.unmount)
        stack.callback(machine.kill)
        return Host(machine, volume)


def _provide_s3(settings: Settings, hands: Hands) -> None:
    keys = {"AWS_ACCESS_KEY_ID": "checker", "AWS_SECRET_ACCESS_KEY": "a secret of the checker's"}
    server = address_of(S3_PLACE), hosts.S3_PORT
    endpoint = "http://{}:{}".format(*server)
    os.environ.update(keys, AWS_ENDPOINT=endpoint)
    hands.do(hosts.serve_s3, S3_PLACE, settings.dir / "s3").result()

    def bucket_is_made() -> bool:
        signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", ":".join(keys.values())]
        bucket = f"{endpoint}/{ARCHIVE.split('/')[2]}"
        command = ["curl", "--fail", "--request", "PUT", *signed, bucket]
        return subprocess.run(command, capture_output=True).returncode == 0

    wait_for("SeaweedFS", bucket_is_made)


def _hand_out(settings: Settings) -> None:
    """The server ends with the sandbox."""
    folder = settings.dir / "handed-out"
    command = [sys.executable, "-m", "http.server", "--bind", OFFICE_ADDRESS, "--directory"]
    quiet = subprocess.DEVNULL
    subprocess.Popen([*command, str(folder), str(OFFICE_PORT)], stdout=quiet, stderr=quiet)
