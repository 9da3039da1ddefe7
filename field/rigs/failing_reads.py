"""Fails a program's reads in turn, below its code for the disk and below its S3 client. Needs `cc`.

A sweep first notes the reads that a step makes when nothing fails, and then repeats the step with
each of them failing. A seed chooses a few; `KEDGE_EVERY_READ=1` takes them all.
"""

import os
import random
import threading
import time
from collections import Counter
from unittest.mock import patch

from rigs.bucket_gateways import two_gateways
from rigs.disks import library
from rigs.service import require

SEED = os.environ.get("KEDGE_SEED", "1")
ONCE, FOR_GOOD, LATE, STALE = "once", "for good", "late", "stale"
LATENESS = 3

# Each read below $WATCHED is added to the file $READS. The file $FAULT names one that is to fail:
# its way, how many such reads pass first, and the read. Each such read adds a byte to $MET.
LIBRARY = (
    rf"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
#define LATENESS {LATENESS}
"""
    + r"""
static long append(const char *variable, const char *text) {
    int fd = open(getenv(variable), O_WRONLY | O_APPEND | O_CLOEXEC);
    long length = write(fd, text, strlen(text)) < 0 ? 0 : lseek(fd, 0, SEEK_CUR);
    close(fd);
    return length;
}
static int fails(const char *call, const char *path) {
    const char *watched = getenv("WATCHED");
    if (!path || strncmp(path, watched, strlen(watched))) return 0;
    char line[PATH_MAX + 16], fault[PATH_MAX + 64] = "", way;
    snprintf(line, sizeof line, "%s %s\n", call, path);
    append("READS", line);
    int fd = open(getenv("FAULT"), O_RDONLY | O_CLOEXEC), start;
    long passing;
    syscall(SYS_read, fd, fault, sizeof fault - 1);
    close(fd);
    if (sscanf(fault, "%c %ld %n", &way, &passing, &start) < 2 || strcmp(fault + start, line))
        return 0;
    long before = append("MET", ".") - 1;
    if (way == 'l' && before == passing) sleep(LATENESS);
    errno = EIO;
    return (way == 'o' && before == passing) || (way == 'f' && before >= passing);
}
static int fails_at(const char *call, int fd) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && fails(call, path);
}
int open64(const char *path, int flags, ...) {
    __builtin_va_list rest;
    __builtin_va_start(rest, flags);
    int mode = __builtin_va_arg(rest, int);
    __builtin_va_end(rest);
    return !(flags & O_CREAT) && fails("open", path) ? -1 : open(path, flags, mode);
}
ssize_t read(int fd, void *bytes, size_t count) {
    return fails_at("read", fd) ? -1 : syscall(SYS_read, fd, bytes, count);
}
ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    return fails_at("read", fd) ? -1 : syscall(SYS_pread64, fd, bytes, count, at);
}
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *facts) {
    if (folder == AT_FDCWD ? fails("look", path) : fails_at("look", folder)) return -1;
    return syscall(SYS_statx, folder, path, flags, mask, facts);
}
DIR *opendir(const char *path) {
    DIR *(*next)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return fails("open", path) ? NULL : next(path);
}
struct dirent64 *readdir64(DIR *folder) {
    struct dirent64 *(*next)(DIR *) = dlsym(RTLD_NEXT, "readdir64");
    if (fails_at("list", dirfd(folder))) return NULL;
    errno = 0;
    return next(folder);
}
"""
)


class Reads:
    """What is common to disks and buckets."""

    ways = (ONCE, FOR_GOOD, LATE)
    fault = None

    def remember(self):
        """A stale read, where there is such a thing, shows the source as it is now."""

    def keeps_failing(self):
        """Whether the fault has been met, and will not pass."""
        return self.fault and self.fault[0] == FOR_GOOD and self.times_met() > self.fault[1]

    def sweep(self, step, trials, also=None):
        """Gives `step()` with no fault, and a series of faults, each with what it then gives.

        Whatever the seed, the reads of files whose names end in `also` are among those that fail.
        """
        self.begin()
        sound = step()
        counts = Counter(self.noted())
        require(counts, "the step reads nothing")
        # Of reads that are alike, the first, the second and the last stand for the others.
        faults = [
            (way, passing, read)
            for read, count in sorted(counts.items())
            for passing in sorted({0, min(1, count - 1), count - 1})
            for way in self.ways
        ]
        random.Random(SEED).shuffle(faults)
        first = [it for it in faults if also and it[0] in (ONCE, FOR_GOOD) and it[2].endswith(also)]
        faults = first + [it for it in faults if it not in first]
        wanted = len(faults) if os.environ.get("KEDGE_EVERY_READ") else len(first) + trials
        return sound, self._outcomes(step, faults, wanted)

    def _outcomes(self, step, faults, wanted):
        """Some reads depend on a race. A trial that does not meet its fault does not count."""
        met = 0
        for fault in faults:
            self.begin(fault)
            outcome = step()
            met += self.times_met() > fault[1]
            self.begin()
            yield fault, outcome
            if met == wanted:
                break
        require(met, "no fault was met")


class DiskReads(Reads):
    """The reads below a folder, by the nodes and commands that are started from now on."""

    def __init__(self, site, folder):
        self.folder = folder
        self.files = {name: site.dir / name.lower() for name in ("READS", "FAULT", "MET")}
        self.begin()
        preloaded = library(site, "reads", LIBRARY)
        settings = {**self.files, "WATCHED": folder, "LD_PRELOAD": preloaded}
        site.enter_context(patch.dict(os.environ, {k: str(v) for k, v in settings.items()}))

    def begin(self, fault=None):
        self.fault = fault
        for name in ("FAULT", "READS", "MET"):
            self.files[name].write_bytes(b"")
        if fault:
            way, passing, read = fault
            self.files["FAULT"].write_text(f"{way[0]} {passing} {read}\n")

    def names(self):
        return [path.name for path in self.folder.iterdir()]

    def noted(self):
        return self.files["READS"].read_text().splitlines()

    def times_met(self):
        return self.files["MET"].stat().st_size


class BucketReads(Reads):
    """The reads of a bucket with two gateways, by the programs that are started from now on."""

    ways = (*Reads.ways, STALE)

    def __init__(self, site):
        self.gateways, self.lock = two_gateways(site), threading.Lock()
        self.objects = self.gateways[0].objects
        self.earlier = {}
        self.begin()
        for gateway in self.gateways:
            gateway.fault = self._meet

    def remember(self):
        self.earlier = dict(self.objects)

    def begin(self, fault=None):
        self.fault, self.reads, self.met = fault, [], 0
        for gateway in self.gateways:
            gateway.objects = self.objects
        if fault and fault[0] == STALE:
            random.Random(str(fault)).choice(self.gateways).objects = dict(self.earlier)

    def _meet(self, path):
        with self.lock:
            self.reads.append(path)
            if not self.fault or path != self.fault[2]:
                return None
            (way, passing, _), before = self.fault, self.met
            self.met += 1
        if way == LATE and before == passing:
            time.sleep(LATENESS)
        if way == ONCE and before == passing:
            return 503, "SlowDown"
        return way == FOR_GOOD and before >= passing and (400, "Broken")

    def names(self):
        return list(self.objects)

    def noted(self):
        return self.reads

    def times_met(self):
        return self.met
