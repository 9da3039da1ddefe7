"""A file system for each node, which can lose power or fill up. Only for use in the sandbox.

Each is ext4 in an image file. Shutting it down without a flush drops all that was not synced.
"""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

SIZE = 16 << 30
UNMOUNT_TRIES = 100
SHUT_DOWN, WITHOUT_A_FLUSH = 0x8004587D, struct.pack("I", 2)
"""`EXT4_IOC_SHUTDOWN` and `EXT4_GOING_FLAGS_NOLOGFLUSH`."""


class Volume:
    """Stands in for a folder, with the files that it held. Its image lies beside it."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._image = folder.with_suffix(".ext4")
        with self._image.open("xb") as image:
            image.truncate(SIZE)
        _run("mkfs.ext4", "-q", "-m0", "-Elazy_journal_init", "-d", folder, self._image)
        self._mount()

    def lose_power(self) -> None:
        """No process may have a file open here."""
        descriptor = os.open(self._folder, os.O_RDONLY)
        try:
            if os.fstat(descriptor).st_dev == self._folder.parent.stat().st_dev:
                raise RuntimeError(f"{self._folder} is not mounted; its parent must not shut down")
            fcntl.ioctl(descriptor, SHUT_DOWN, WITHOUT_A_FLUSH)
        finally:
            os.close(descriptor)
        self.unmount()
        self._mount()

    def sync(self) -> None:
        _run("sync", "--file-system", self._folder)

    @contextlib.contextmanager
    def nearly_full(self, room: int) -> Iterator[None]:
        with (self._folder / "ballast").open("xb") as ballast:
            Path(ballast.name).unlink()
            with contextlib.suppress(OSError):  # The node's own writes may fill it first.
                os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(self._folder).free - room)
            yield

    def unmount(self) -> None:
        """Tries for a while, as a child that another thread forks holds our files for a moment."""
        for _ in range(UNMOUNT_TRIES - 1):
            with contextlib.suppress(RuntimeError):
                return _run("umount", self._folder)
            time.sleep(0.1)
        return _run("umount", self._folder)

    def destroy(self) -> None:
        self.unmount()
        self._image.unlink()

    def _mount(self) -> None:
        _run("mount", "-o", "loop,discard,noinit_itable", self._image, self._folder)


@contextlib.contextmanager
def covered(folder: Path) -> Iterator[None]:
    """Makes the folder look as a share does that is not mounted: empty, and writable."""
    _run("mount", "-t", "tmpfs", "tmpfs", folder)
    try:
        yield
    finally:
        _run("umount", "--lazy", folder)


def why_not(scratch: Path) -> str | None:
    """Why this machine cannot have volumes, if it cannot."""
    trial = scratch / "trial"
    trial.mkdir()
    try:
        Volume(trial).unmount()
    except (OSError, RuntimeError) as error:
        return f"an ext4 image could not be mounted ({error})"
    finally:
        trial.with_suffix(".ext4").unlink(missing_ok=True)
        trial.rmdir()
    return None


def _run(*command: object) -> None:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(done.stderr.strip())
