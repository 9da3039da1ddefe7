"""Refreshing a backup destroys nothing that it alone may hold."""

import shutil
import signal

import pytest

from rigs.images import copies, files, flip, go_back, take_images
from rigs.operators import await_evidence
from rigs.service import LONG, expect, kedge, require, sealed_ends, within


def refresh(service, backup):
    require(service.opens(LONG), "a replica lags")
    return kedge("backup", "--data", service.data("replica1"), "--to", backup)


def copy_as_under_a_budget(service, data):
    """Pays five segments more, stops, and copies a disk without its first four."""
    service.pay(5300)
    require(within(LONG, lambda: service.snapshot_seqno("replica1") > 5000), "none")
    service.stop()
    shutil.copytree(service.data("replica1"), data)
    for segment in sorted(data.glob("ledger/*"))[:4]:
        segment.unlink()


@pytest.mark.parametrize("paid_since", [1, 2500])
@pytest.mark.parametrize("how", ["loss", "rollback"])
def test_the_only_copy_of_lost_payments_is_kept(site, how, paid_since):
    service, backup = site.service(), site.dir / "backup"
    service.pay(5)
    images, after = take_images(service, site.dir / "images"), service.seqno
    service.pay(40, "only-here")
    require(refresh(service, backup).ok, "no backup")

    go_back(service, images, how)
    service.pay(paid_since)
    done = refresh(service, backup)
    expect(not done.ok or done.json["warnings"], "a refusal or a warning", done)
    lost = kedge("lost", "--data", backup, "--after", after).json["transactions"]
    listed = sum(each.get("reference") == "only-here" for each in lost)
    expect(listed == 40, "the 40 payments to be listed from the backup", listed)
    assert refresh(service, site.dir / "new").ok


@pytest.mark.parametrize("how", ["loss", "rollback"])
def test_a_replica_that_lacks_the_segment_to_compare_costs_the_backup_nothing(site, how):
    service, backup, data = site.service(), site.dir / "backup", site.dir / "under a budget"
    service.pay(5)
    images = take_images(service, site.dir / "images")
    service.pay(2400, "only-here")
    require(within(LONG, lambda: service.snapshot_seqno("replica1")), "no snapshot")
    require(refresh(service, backup).ok, "no backup")
    newest = max(backup.glob("snapshots/*.snapshot"))
    before = {*files(backup / "ledger").values(), newest.read_bytes()}

    go_back(service, images, how)
    copy_as_under_a_budget(service, data)
    for snapshot in sorted(data.glob("snapshots/*.snapshot"))[:-1]:
        snapshot.unlink()
    done = kedge("backup", "--data", data, "--to", backup)
    expect(done.ok == (how == "rollback"), "a refusal if a link shows the loss", done)
    expect(
        before <= set(files(backup).values()), "its log and its newest snapshot to stay", "fewer"
    )
    assert not done.ok or done.names("history_incomplete")


@pytest.mark.parametrize("replica_has_it", [True, False])
@pytest.mark.parametrize("kind", ["ledger/*", "snapshots/pieces/*"])
def test_rot_in_the_middle_of_a_file_is_mended_or_named(site, kind, replica_has_it):
    service, backup, data = site.service(), site.dir / "backup", site.dir / "data"
    service.pay(2500)
    require(within(LONG, lambda: list(service.data("replica1").glob("*/*.snapshot"))), "none")
    service.stop()
    shutil.copytree(service.data("replica1"), data)
    require(kedge("backup", "--data", data, "--to", backup).ok, "no backup")
    rotten = min(backup.glob(kind))
    sound = rotten.read_bytes()
    flip(rotten, len(sound) // 2)
    if not replica_has_it:
        flip(data / rotten.relative_to(backup), len(sound) // 2)
    for _ in range(2):
        done = kedge("backup", "--data", data, "--to", backup)
        is_mended, is_named = rotten.read_bytes() == sound, done.names(rotten.name)
        expect(is_mended == replica_has_it != is_named, "a repair, or else a warning", done.text)


@pytest.mark.parametrize("replica_has_it", [True, False])
def test_rot_in_the_backup_is_mended_or_named(site, replica_has_it):
    service, backup, data = site.service(), site.dir / "backup", site.dir / "data"
    service.pay(4500)
    require(within(LONG, lambda: len(sealed_ends(service.data("replica1"))) == 4), "not sealed")
    require(refresh(service, backup).ok, "no backup")
    service.stop()
    shutil.copytree(service.data("replica1"), data)
    flip(rotten := sorted(backup.glob("ledger/*"))[1], -3)
    if not replica_has_it:
        (data / "ledger" / rotten.name).unlink()
    done = kedge("backup", "--data", data, "--to", backup)
    expect(done.names(rotten.name) != replica_has_it, "a warning if it is not mended", done.text)
    for command in "rehearse", "audit":
        checked = service.offline(command, backup)
        expect(checked.ok == replica_has_it, f"{command} to pass only if it is mended", checked)


def test_a_backup_with_gaps_keeps_one_snapshot_for_each(site):
    service, backup = site.service(snapshot_every=250), site.dir / "backup"
    for gaps in range(4):
        service.pay(3000)
        await_evidence(service, "replica1")
        data = take_images(service, site.dir / "under a budget") / "replica1"
        cut = max(int(it.stem) for it in data.glob("snapshots/*.snapshot"))
        for last in (last for last in sealed_ends(data) if last < cut):
            next(data.glob(f"ledger/*-{last:020}-*")).unlink()
        require((done := kedge("backup", "--data", data, "--to", backup)).ok, done)
        own, replicas = ({it.name for it in at.glob("*/*.snapshot")} for at in (backup, data))
        expect(len(own - replicas) <= gaps, "the replica's, and one a gap", own - replicas)


@pytest.mark.parametrize("what", ["archive", "backup with a damaged note"])
def test_another_ledgers_folder_is_refused(site, what):
    archive, backup = site.dir / "archive", site.dir / "backup"
    archive.mkdir()
    theirs, ours = site.service("theirs", 250, archive=archive), site.service(snapshot_every=400)
    theirs.pay(1000)
    ours.pay(1000)
    require(within(LONG, lambda: list(archive.glob("snapshots/*.snapshot"))), "none is archived")
    require(refresh(theirs, backup).ok, "no backup")
    theirs.stop()
    flip(backup / "reach", -1)
    folder = archive if what == "archive" else backup
    before = files(folder)
    done = refresh(ours, folder)
    expect(not done.ok and files(folder) == before, "a refusal that changes nothing", done)


def test_a_good_snapshot_outlasts_the_replicas_rotten_one(site):
    service, backup = site.service(), site.dir / "backup"
    service.pay(2500)
    data = service.data("replica1")
    require(within(LONG, lambda: len(list(data.glob("snapshots/*.snapshot"))) > 1), "too few")
    require(refresh(service, backup).ok, "no backup")
    service.stop()
    newest = max(backup.glob("snapshots/*.snapshot"))
    flip(data / "snapshots" / newest.name, 40)
    assert kedge("backup", "--data", data, "--to", backup).ok
    expect(newest.exists(), "the backup's own copy to stay", "it removed")
    drill = kedge(
        "rehearse", "--data", backup, "--identity", service.identity, "--snapshot", newest
    )
    assert drill.json["path"] == "snapshot"


@pytest.mark.parametrize("name", ["year-end.snapshot", "2026.snapshot.keep"])
def test_a_snapshot_that_was_renamed_keeps_its_pieces(site, name):
    service, backup = site.service(snapshot_every=250), site.dir / "backup"
    data = service.data("replica1")
    service.pay(600)
    require(within(LONG, lambda: len(list(data.glob("snapshots/*.snapshot"))) > 1), "too few")
    require(refresh(service, backup).ok, "no backup")
    newest = max(backup.glob("snapshots/*.snapshot"))
    pinned = newest.rename(newest.with_name(name))
    (backup / "snapshots/README").write_text("The renamed one is for the auditors.")
    # Enough for a new base, so that later snapshots share none of its deltas.
    service.pay(20_000)
    require(service.opens(LONG), "a replica lags")
    service.stop()
    # The replica has thinned them all but its newest.
    for older in sorted(data.glob("snapshots/*.snapshot"))[:-1]:
        older.unlink()
    require((done := kedge("backup", "--data", data, "--to", backup)).ok, done)
    expect((done := kedge("verify", "--identity", service.identity, pinned)).ok, "it whole", done)


@pytest.mark.parametrize("fate", ["rotted", "dropped"])
def test_an_open_segment_stays_if_its_sealed_form_cannot_be_copied(site, fate):
    service, backup = site.service(), site.dir / "backup"
    service.pay(700, "backed-up")
    require(refresh(service, backup).ok, "no backup")
    service.pay(3000)
    data = service.data("replica1")
    require(within(LONG, lambda: max(sealed_ends(data), default=0) > 3000), "nothing was sealed")
    require(within(LONG, lambda: list(data.glob("snapshots/*.snapshot"))), "no snapshot")
    service.stop()
    first = min(data.glob("ledger/*.segment"))
    first.unlink() if fate == "dropped" else flip(first, 5000)
    kedge("backup", "--data", data, "--to", backup)
    expect(copies(backup, "backed-up") >= 700, "700 payments", copies(backup, "backed-up"))


def leader_with_an_uncommitted_cut(service):
    """Pauses the followers. It tries again if the leader's lease runs out before the request."""
    payments = [{"from": "A", "to": "B", "amount": 1, "currency": "EUR"}] * 250
    for attempt in range(20):
        require(service.opens(LONG), "a replica lags")
        leader = service.leader()
        others = [name for name in service.replicas if name != leader]
        service.signal(signal.SIGSTOP, *others)
        request = {"channel": f"lone{attempt}", "sequence": 1, "payments": payments}
        service.call(leader, "/v1/payments", request)
        if len(list(service.data(leader).glob("ledger/*-open-*"))) == 2:
            return leader, others
        service.signal(signal.SIGCONT, *others)
    raise RuntimeError("no request closed a segment")


def test_an_uncommitted_end_that_a_backup_once_held_raises_no_alarm(site):
    names = [f"replica{number}" for number in range(1, 6)]
    service, backup = site.service(snapshot_every=200, names=names), site.dir / "backup"
    service.pay(50)
    leader, others = leader_with_an_uncommitted_cut(service)
    require(kedge("backup", "--data", service.data(leader), "--to", backup).ok, "no backup")
    stray = max(backup.glob("ledger/*-open-*"))
    service.kill()
    service.start(*others, *service.keepers)
    service.pay(30)
    service.start(leader)
    service.pay(500)
    require((recovery := service.recover()).ok, recovery)
    service.pay(500)
    require((done := refresh(service, backup)).ok, done)
    expect(not stray.exists(), "the deposed leader's log to be gone", stray.name)

    service.restore(backup)
    require((recovery := service.recover_as_advised()).ok and service.opens(LONG), recovery)
    expect(not service.alarms(), "no alarm", service.alarms())


def test_a_backup_of_an_abandoned_identity_is_not_refreshed_from_its_rival(site):
    """Both have epoch 1, and the replica lacks the segment to compare."""
    service, backup, data = site.service(), site.dir / "backup", site.dir / "under a budget"
    service.pay(5)
    images = take_images(service, site.dir / "images")
    founding = shutil.copy(service.identity, site.dir / "founding.pem")
    require((recovery := service.recover()).ok, recovery)
    service.pay(2400, "only-here")
    require(refresh(service, backup).ok, "no backup")
    before = files(backup)

    service.restore(images / "replica1")
    require((recovery := service.recover_as_advised("--identity", founding)).ok, recovery)
    copy_as_under_a_budget(service, data)
    done = kedge("backup", "--data", data, "--to", backup)
    expect(done.names("only copy") and files(backup) == before, "a refusal", done)
