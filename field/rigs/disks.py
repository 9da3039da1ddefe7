"""Disks whose syncs are slow or never return, or that lose what is not synced. Needs `cc`."""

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

# Writes stall too, as on a frozen file system.
WRITES = r"""
ssize_t write(int fd, const void *bytes, size_t count) {
    stall(fd);
    return syscall(SYS_write, fd, bytes, count);
}
"""

# A sync of the file `pledge` copies it to `pledge.synced`.
PLEDGES = r"""
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void copy(int fd) {
    char link[32], path[PATH_MAX + 8] = "", bytes[512];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, PATH_MAX) < 0 || strcmp(strrchr(path, '/'), "/pledge")) return;
    int from = open(path, O_RDONLY), to = open(strcat(path, ".synced"), O_WRONLY | O_CREAT, 0600);
    if (write(to, bytes, read(from, bytes, sizeof bytes)) < 0) _exit(1);
    close(from);
    close(to);
}
int fsync(int fd) { copy(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { copy(fd); return syscall(SYS_fdatasync, fd); }
"""

# Seeking a recovery's notice takes two seconds in which the process runs, and is logged.
NOTICES = r"""
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int folder, const char *path, int flags, unsigned mask, void *facts) {
    if (strstr(path, "kedge-archive-ended-") && write(2, "seeking a notice\n", 17) > 0)
        for (int naps = 0; naps < 100; naps++) usleep(20000);
    return syscall(SYS_statx, folder, path, flags, mask, facts);
}
"""

# Opening the ledger's first sealed segment takes two seconds.
FIRST_SEGMENT = r"""
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    if (strstr(path, "ledger/00000000000000000001-0")) sleep(2);
    return syscall(SYS_openat, -100, path, flags, mode);
}
"""

# The upkeep lists the runs of ids before it gets any. That lasts until the file $HOLD_RUNS is gone.
RUNS = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

DIR *opendir(const char *path) {
    DIR *(*next)(const char *) = dlsym(RTLD_NEXT, "opendir");
    const char *name = strrchr(path, '/');
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    if (name && !strcmp(name, "/ids") && !strcmp(thread, "background"))
        while (!access(getenv("HOLD_RUNS"), F_OK)) usleep(20000);
    return next(path);
}
"""


def library(site, name, source):
    """Builds a library to preload."""
    file = site.dir / f"{name}.so"
    build = ["cc", "-shared", "-fPIC", "-o", file, "-x", "c", "-"]
    subprocess.run(build, input=source, text=True, check=True)
    return file


def preload(site, name, source):
    """Into the nodes that are started from now on."""
    site.enter_context(patch.dict(os.environ, LD_PRELOAD=str(library(site, name, source))))


def use_faulty_disks(site):
    """The disks of nodes that are started from now on can be slowed down or hung."""
    preload(site, "stall", LIBRARY)


def use_freezing_disks(site):
    """Like `use_faulty_disks`, but their writes stall as their syncs do."""
    preload(site, "stall", LIBRARY + WRITES)


def slow_notices(site, service, name):
    """Once that node is started again."""
    service.environments[name] = {"LD_PRELOAD": str(library(site, "notices", NOTICES))}


def slow_first_segment(site, service, name):
    """Once that node is started again."""
    service.environments[name] = {"LD_PRELOAD": str(library(site, "first", FIRST_SEGMENT))}


def hold_back_runs(site, service, *names):
    """Once those nodes are started again, they have no runs of ids until the given file goes."""
    (hold := site.dir / "hold-runs").touch()
    settings = {"LD_PRELOAD": str(library(site, "runs", RUNS)), "HOLD_RUNS": str(hold)}
    service.environments |= dict.fromkeys(names, settings)
    return hold


def watch_pledges(site):
    preload(site, "pledges", PLEDGES)


def lose_unsynced_pledge(service, name):
    """As a power loss may. Needs `watch_pledges`."""
    pledge, synced = service.node(name) / "pledge", service.node(name) / "pledge.synced"
    pledge.write_bytes(synced.read_bytes() if synced.exists() else b"")


def slow_disks(service, milliseconds, *names):
    for name in names:
        (service.node(name) / "stall").write_bytes(bytes(milliseconds))


def hang_disks(service, *names):
    slow_disks(service, 0, *names)


def mend_disks(service, *names):
    for name in names:
        (service.node(name) / "stall").unlink()
