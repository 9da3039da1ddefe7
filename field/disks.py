"""Disks whose syncs are slow, or never return. Needs `cc`."""

import os
import subprocess
from unittest.mock import patch

# A sync looks for a file `stall` in the folders above its own, and lasts a millisecond for each of
# its bytes. If it is empty, the sync lasts until it is gone.
LIBRARY = r"""
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void stall(int fd) {
    char link[32], path[PATH_MAX + 8] = "", *slash;
    struct stat file;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, PATH_MAX) < 0) return;
    for (; (slash = strrchr(path, '/')); *slash = 0) {
        strcpy(slash, "/stall");
        while (stat(path, &file) == 0) {
            usleep(file.st_size ? file.st_size * 1000 : 20000);
            if (file.st_size) return;
        }
    }
}
int fsync(int fd) { stall(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { stall(fd); return syscall(SYS_fdatasync, fd); }
"""


def library(site, name, source):
    """Builds a library to preload."""
    file = site.dir / f"{name}.so"
    build = ["cc", "-shared", "-fPIC", "-o", file, "-x", "c", "-"]
    subprocess.run(build, input=source, text=True, check=True)
    return file


def use_faulty_disks(site):
    """The disks of nodes that are started from now on can be slowed down or hung."""
    site.enter_context(patch.dict(os.environ, LD_PRELOAD=str(library(site, "stall", LIBRARY))))


def slow_disks(service, milliseconds, *names):
    for name in names:
        (service.node(name) / "stall").write_bytes(bytes(milliseconds))


def hang_disks(service, *names):
    slow_disks(service, 0, *names)


def mend_disks(service, *names):
    for name in names:
        (service.node(name) / "stall").unlink()
