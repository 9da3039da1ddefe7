"""Whatever is changed in a stored frame, with its checksums mended, a recovery is not misled.

A seed chooses a file, a kind of frame and a field in it, or an entry to drop, repeat or insert.
`KEDGE_ALTERATIONS=100:200` tries those seeds in place of the usual ones.
"""

import os
import random
import shutil
from contextlib import nullcontext

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.frames import alter_a_field, pick, shift_an_entry
from rigs.mirrors import await_whole, lose_replicas
from rigs.operators import await_evidence, kept, seats, warnings
from rigs.service import (
    KEEPERS,
    LONG,
    THREE,
    expect,
    open_segment,
    release,
    require,
    within,
)

RELEASES = ["0.1.0", "0.3.0", "0.4.0"]
SOURCES = ["archive", "the last keeper", "backup", "keeper", *RELEASES]
SEEDS = range(*map(int, os.environ.get("KEDGE_ALTERATIONS", "0:14").split(":")))


def write_a_ledger(site, source):
    """Gives a service that has lost its replicas, the source's folder, and a true backup."""
    others = {"the last keeper": KEEPERS[:3], "keeper": KEEPERS}.get(source, [])
    with release(source) if source in RELEASES else nullcontext():
        if source == "archive":
            service, folder = archived_service(site, snapshot_every=250)
        else:
            service = site.service(names=[*THREE, *others], snapshot_every=250)
            folder = service.data(others[0] if others else "replica1")
        for count in 600, 20:
            service.pay(count)
            require(within(LONG, lambda: [*service.data("replica1").glob("*/*.snapshot")]), "none")
        if source not in RELEASES:
            await_evidence(service, *THREE)
        pay_into_archive(service, 1) if source == "archive" else service.pay(1)
        if others:
            await_whole(service, others[0])
        backup = service.back_up(site.dir / "backup")
        service.stop(*others[:1]) if others else None
        lose_replicas(service)
    if source != "keeper":
        service.lose_keepers()
    if source == "backup" or source in RELEASES:
        shutil.copytree(backup, folder, dirs_exist_ok=True)
    return service, folder, backup


def alter(folder, rng):
    """Gives the file, and what was done to it."""
    log = (runs(folder) or [open_segment(folder)])[0]
    if rng.random() < 0.5:
        return log, pick([alter_a_field, shift_an_entry], rng)(log, rng)
    pattern = pick(["ledger/*-0*-*.segment", "snapshots/*.snapshot", "reach"], rng)
    file = pick(sorted(folder.glob(pattern)) or [log], rng)
    return file, alter_a_field(file, rng)


@pytest.mark.parametrize("seed", SEEDS)
def test_an_alteration_changes_nothing_or_is_named(site, seed):
    rng, (turn, place) = random.Random(seed), divmod(seed, len(SOURCES))
    source = SOURCES[place]
    has_true_copy = turn % 2 == 1 or source == "keeper"
    service, folder, backup = write_a_ledger(site, source)
    file, change = alter(folder, rng)
    print(f"seed {seed}: {change} in {file}; a true copy: {has_true_copy}")
    if has_true_copy and source != "keeper":
        shutil.copytree(backup, service.data("replica2"), dirs_exist_ok=True)
    service.start()
    if source == "the last keeper":
        service.start("keeper1")

    recovery = service.recover_as_advised()
    if not (recovery.ok and kept(service) == service.paid):
        expect(not has_true_copy, "every payment, beside a true copy", recovery.text)
        expect(recovery.names(file.name), f"{file.name} to be named", recovery.text)
    if not recovery.ok:
        return
    directory = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]
    listed = {replica["name"] for replica in directory["replicas"]}
    expect(seats(recovery) == listed == set(THREE), "the same seats", recovery)
    verdict = "keepers" if source == "keeper" else "loss_accepted"
    expect(verdict in recovery.json["completeness"], "the same verdict", recovery)
    if source == "the last keeper":
        service.kill("keeper1")

    service.paid = kept(service)
    service.pay(600, "later")
    await_evidence(service, *THREE)
    if has_true_copy and "history_incomplete" not in warnings(recovery):
        await_whole(service, "replica3")
        service.stop("replica3")
        audit = service.offline("audit", service.data("replica3"))
        is_named = source == "archive" and audit.names(file.name)
        expect(audit.ok or is_named, "an audit that passes, or names the archive's file", audit)
        service.start("replica3")
    later = service.back_up(site.dir / "later")
    lose_replicas(service)
    if source != "keeper":
        service.lose_keepers()
    shutil.copytree(later, service.data("replica3"), dirs_exist_ok=True)
    service.start(*THREE)
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, "a second recovery", recovery.text)
