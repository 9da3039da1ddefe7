"""Archives and disks that lack part of the history."""

import os
from contextlib import contextmanager
from signal import SIGCONT, SIGSTOP

from rigs.operators import await_evidence, kept
from rigs.outages import lose_disks
from rigs.service import LONG, THREE, expect, require, sealed_ends, within


def sealed(folder):
    """The sealed segments of a data directory or an archive by their last seqnos, oldest first."""
    files = (it for it in sorted(folder.glob("ledger/*.segment")) if "-open-" not in it.name)
    return {int(file.name.split("-")[1]): file for file in files}


def snapshots(folder):
    return {int(file.stem): file for file in folder.glob("snapshots/*.snapshot")}


def remove_segment(archive, last):
    """With those of its runs that the archive has yet to delete."""
    segment = sealed(archive)[last]
    first = int(segment.name.split("-")[0])
    for file in [segment, *archive.glob(f"unsealed/*-*-{2**64 - 1 - first:016x}-*-*.entries")]:
        file.unlink()


def remove_snapshots(folder, after):
    for seqno, file in snapshots(folder).items():
        if seqno > after:
            file.unlink()


@contextmanager
def unmounted(service, archive):
    """A file stands in its place meanwhile, lest a replica make a new folder there."""
    service.signal(SIGSTOP, *THREE)
    away = archive.rename(archive.with_name("unmounted"))
    archive.touch()
    service.signal(SIGCONT, *THREE)
    yield
    service.signal(SIGSTOP, *THREE)
    archive.unlink()
    away.rename(archive)
    service.signal(SIGCONT, *THREE)


def pay_a_segment(service):
    """In one request, whose block closes the segment. Gives the segment's last seqno."""

    def later_ends():
        return [end for end in sealed_ends(service.data("replica1")) if end >= service.seqno]

    require(service.try_to_pay(service.settings["snapshot_every"]), "a payment failed")
    require(ends := within(LONG, later_ends), "the segment was not sealed")
    return min(ends)


def await_segments(folder, ends):
    require(within(LONG, lambda: sealed_ends(folder) >= set(ends)), f"{folder} lacks one of {ends}")


def pay_to_an_archived_snapshot(service, archive):
    """Not every cut's snapshot is archived. Gives the ends of the segments that it took."""
    ends = []

    def has_come():
        ends.append(pay_a_segment(service))
        await_evidence(service, *THREE)
        await_segments(archive, ends)
        return within(2 * len(ends), lambda: ends[-1] in snapshots(archive))

    require(within(3 * LONG, has_come), "no snapshot was archived")
    return ends


def refill_slowly(service, name):
    """Gives a node of a `proxied` service an empty disk, and a history that takes long to fetch."""
    for _ in range(40):
        service.pay(250, os.urandom(500).hex())
    await_evidence(service, *THREE)
    service.pay(1)
    require(service.opens(LONG), "a node lags")
    service.slow_down(rate=200_000)
    lose_disks(service, name)


def expect_kept(service, recovery, payments):
    expect(recovery.ok, "a recovery", recovery)
    require((found := kept(service)) is not None, "the service does not answer")
    expect(found >= payments, f"{payments} payments", found)


def make_hole(folder, seqnos):
    """Removes the sealed segments that end among these seqnos."""
    for end, segment in sealed(folder).items():
        if end in seqnos:
            segment.unlink()


def await_history(service):
    """Until every node has sealed and verified all that it can."""

    def are_complete():
        return all(service.status(name).get("history_complete") for name in service.names)

    await_evidence(service, *service.names)
    require(service.opens(LONG) and within(LONG, are_complete), "no history")


def slow_history(service):
    """Gives replica1 a history that takes minutes to fetch, from it or from the keepers."""
    for _ in range(60):
        service.pay(250, os.urandom(500).hex())
    service.pay(2500)
    await_evidence(service, "replica1")
    require(within(LONG, lambda: service.status("replica1").get("history_complete")), "history")
    service.slow_down(rate=30_000)


def hide_first_segment(service, holder):
    """The others lose it, and the `holder` cannot hand it over until the result is called."""
    await_history(service)
    files = {name: min(sealed(service.data(name)).values()) for name in service.names}
    own, hidden = files.pop(holder), service.office.with_name("hidden")
    own.rename(hidden)
    for file in files.values():
        file.unlink()
    return lambda: hidden.rename(own)
