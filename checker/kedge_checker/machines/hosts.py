"""Stand-ins for separate machines: a process, a network namespace and a volume each.

Only for use in the sandbox, as root. Its own network is the office's.
"""

import ctypes
import multiprocessing
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from kedge_checker.faults.volumes import Volume
from kedge_checker.machines.machine import Machine

CLONE_NEWNET = 0x40000000
OFFICE_ADDRESS = "198.51.100.1"
S3_PORT = 8333
BOOT = 4
"""Seconds. The office must have time to see that a machine is dark."""
CUT = """
table inet cut {
  chain input { type filter hook input priority 0; ip saddr != { %(reached)s } drop; }
  chain output { type filter hook output priority 0; ip daddr != { %(reached)s } drop; }
}
"""


def address_of(place: int) -> str:
    return f"198.51.100.{place + 10}"


def lay_the_network() -> None:
    _ip("link add lan type bridge", f"addr add {OFFICE_ADDRESS}/24 dev lan", "link set lan up")


class Hands:
    """A process that does all that happens on one machine, in order, and in its network."""

    def __init__(self) -> None:
        self._process = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))

    def do(self, act: Callable[..., None], *arguments: object) -> Future[None]:
        return self._process.submit(act, *arguments)

    def close(self) -> None:
        self._process.shutdown()


@dataclass(frozen=True)
class Host:
    """The faults that come from outside a machine. Its `Hands` must cause them."""

    machine: Machine
    volume: Volume

    def on(self, act: str = "") -> None:
        time.sleep(BOOT)
        _plug_in(self.machine.place)
        if act:
            getattr(self.machine, act)()

    def power(self) -> None:
        """The link goes first, so that no peer is told and no socket delivers what it holds."""
        _ip("link del eth0")
        self.machine.kill()
        self.volume.lose_power()

    def destroy(self) -> None:
        self.power()
        self.machine.lose_machine()

    def cut(self, side: Iterable[int]) -> None:
        """It still reaches its own side, and the office."""
        reached = ", ".join([OFFICE_ADDRESS, *map(address_of, side)])
        _nft(CUT % {"reached": reached})

    def heal(self) -> None:
        _nft("flush ruleset")


def serve_s3(place: int, folder: Path) -> None:
    """Starts SeaweedFS, which ends with the sandbox."""
    _plug_in(place)
    folder.mkdir()
    command = [shutil.which("weed") or "weed", "server", "-dir=.", f"-ip={address_of(place)}"]
    command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=64"]
    command += ["-s3", f"-s3.port={S3_PORT}", "-s3.port.iceberg=0"]
    command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    with (folder / "log").open("w") as log:
        subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)


def _plug_in(place: int) -> None:
    """Moves this process into a new network, as of a machine that has just started."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    _ip(
        f"link add eth0 address 02:00:00:00:00:{place:02x} type veth peer name p{place} netns 1",
        f"addr add {address_of(place)}/24 dev eth0",
        "link set eth0 up",
        "link set lo up",
    )
    in_the_office = ["nsenter", "--target", "1", "--net"]
    subprocess.run([*in_the_office, *f"ip link set p{place} master lan up".split()], check=True)


def _ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def _nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
