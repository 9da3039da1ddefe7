"""What a recovery could not compare, see or call never counts as agreeing with it."""

import json
import re
import resource
import shutil
import socket
import subprocess

import pytest

from rigs.archives import archived_service, pay_into_archive
from rigs.disasters import destroy
from rigs.images import flip
from rigs.mirrors import lose_replicas
from rigs.operators import (
    CLEAN,
    await_evidence,
    await_signed,
    code,
    copy_office,
    is_lossless,
    kept,
    killed_recovery,
    loss_after,
    put_office_back,
    settle,
)
from rigs.service import (
    LONG,
    THREE,
    empty,
    expect,
    kedge,
    open_segment,
    program,
    require,
    within,
)


def segments_with(folder, seqno):
    names = ((re.match(r"(\d+)-(\d+)-", it.name), it) for it in folder.glob("ledger/*.segment"))
    return [path for name, path in names if name and int(name[1]) <= seqno <= int(name[2])]


def one_copy_beside_a_clones_archive(site, harm, copy, flags=("--hold",)):
    """Any `harm` hits the segment where they part. Gives the service and the last shared seqno."""
    service, archive = archived_service(site, snapshot_every=200)
    pay_into_archive(service, 10)
    service.kill()
    nodes, shared = service.office / "nodes", service.seqno
    clone = shutil.copytree(nodes, site.dir / "clone")
    earlier = shutil.copytree(archive, site.dir / "earlier")
    service.start()
    service.pay(50)
    await_signed(service, "replica1")
    service.kill()
    backup = site.dir / "backup"
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")

    real = nodes.rename(site.dir / "real")
    clone.rename(nodes)
    shutil.rmtree(archive)
    earlier.rename(archive)
    service.start()

    def has_a_later_snapshot():
        service.pay(250, "clone")
        pay_into_archive(service, 1)
        cuts = (
            int(re.match(r"\d+", it.name)[0]) for it in archive.glob("snapshots/[0-9]*.snapshot")
        )
        return max(cuts, default=0) > 400

    require(within(LONG, has_a_later_snapshot), "no snapshot is archived")
    require(within(LONG, lambda: segments_with(archive, shared)), "no segment is archived")
    made = kedge("backup", "--data", service.data("replica1"), "--to", site.dir / "clones-backup")
    require(made.ok, made)
    service.kill()
    (segment,) = segments_with(archive, shared)
    if harm == "missing":
        segment.unlink()
    elif harm:
        flip(segment, segment.read_bytes().index(b"clone"))
    shutil.rmtree(nodes)
    real.rename(nodes)
    service.lose_keepers()
    for name in THREE[copy == "disk" :]:
        empty(service.data(name))
    if copy.startswith("backup"):
        shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    if copy.startswith("backup with"):
        for part in "ledger", "snapshots":
            shutil.copytree(archive / part, service.data("replica1") / part, dirs_exist_ok=True)
        for run in archive.glob("unsealed/*"):
            run.unlink()
    if copy.endswith("its log"):
        log = open_segment(site.dir / "clones-backup")
        shutil.copy(log, service.data("replica1") / "ledger")
    service.start(flags=flags)
    if copy == "keeper":
        service.start("keeper1")
    return service, shared


@pytest.mark.parametrize(
    ("copy", "harm", "choice"),
    [
        ("disk", "missing", "replica1's"),
        ("disk", "rotten", "replica1's"),
        ("disk", "missing", "the longer history"),
        ("backup", "missing", "replica1's"),
        ("backup", "rotten", "the longer history"),
        ("backup with the clone's segments", "missing", "replica1's"),
        ("backup with the clone's segments and its log", "missing", "replica1's"),
        ("keeper", "missing", "keeper1's"),
    ],
)
def test_a_lost_segment_does_not_let_a_clone_beat_a_real_copy(site, copy, harm, choice):
    service, shared = one_copy_beside_a_clones_archive(site, harm, copy)
    refused = service.recover_as_advised()
    advice = "drop them with" if copy.endswith("its log") else f"To keep {choice}, add"
    floor = re.search(rf"{advice} --floor (\d+:\w+)", refused.text)
    expect(not refused.ok and floor, "a choice of the two", refused.text)
    recovery = service.recover_as_advised("--floor", floor[1])
    payments = service.paid - 50 if choice == "the longer history" else 60
    expect(recovery.ok and kept(service) == payments, f"{payments} payments", recovery)
    assert loss_after(recovery) <= shared


def await_set_aside(service, name):
    require(within(LONG, lambda: any(service.data(name).glob("set-aside/*"))), "it is not loaded")


def test_a_clones_log_in_a_backup_that_a_replica_loads_does_not_win(site):
    copy = "backup with the clone's segments and its log"
    service, shared = one_copy_beside_a_clones_archive(site, "missing", copy, flags=())
    await_set_aside(service, "replica1")
    refused = service.recover_as_advised()
    floor = re.search(r"drop them with --floor (\d+:\w+)", refused.text)
    expect(not refused.ok and floor, "a choice of the two", refused.text)
    recovery = service.recover_as_advised("--floor", floor[1])
    expect(recovery.ok and kept(service) == 60, "the backup's 60 payments", recovery)
    assert loss_after(recovery) <= shared


def test_a_loss_begins_where_a_loaded_backup_parts_from_a_clones_whole_history(site):
    copy = "backup with the clone's segments and its log"
    service, shared = one_copy_beside_a_clones_archive(site, None, copy, flags=())
    await_set_aside(service, "replica1")
    recovery = service.recover_as_advised()
    expect(recovery.ok and loss_after(recovery) <= shared, f"a loss after {shared}", recovery)
    expect(recovery.names("history_diverged"), "a warning", recovery.json["warnings"])


@pytest.mark.parametrize("machine", [CLEAN[0], "replica1"])
def test_the_advice_for_a_copy_with_an_old_open_segment_and_rot_loses_nothing(site, machine):
    service, backup, copy = site.service(snapshot_every=250), site.dir / "backup", site.dir / "copy"
    nights = []
    for _ in range(2):
        service.pay(850)
        await_evidence(service, *THREE)
        service.pay(10)
        await_signed(service, "replica1")
        require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
        shutil.copytree(backup, copy, dirs_exist_ok=True)
        nights.append(service.seqno)
    segments_with(copy, nights[0])[0].unlink()
    service.lose_keepers()
    if machine in CLEAN:
        destroy(service, *THREE)
        service.prepare(*CLEAN)
    else:
        lose_replicas(service)
    shutil.copytree(copy, service.data(machine), dirs_exist_ok=True)
    service.start()
    if machine in THREE:
        await_set_aside(service, machine)
    refused = service.recover_as_advised()
    last = re.search(r"move the open segments that begin at or before seqno (\d+)", refused.text)
    expect(not refused.ok and last and not refused.names("To keep"), "that advice", refused)
    for file in service.data(machine).glob("*/*-open-*"):
        if int(file.name.split("-")[0]) <= int(last[1]):
            file.unlink()
    recovery = service.recover_as_advised()
    expect(recovery.ok and loss_after(recovery) >= nights[1], "a loss after all of it", recovery)
    assert kept(service) == service.paid


def test_a_floor_that_cannot_be_compared_is_not_taken_as_held(site):
    service = site.service(snapshot_every=100)
    for _ in range(3):
        service.pay(120)
    has_gone_on = within(
        LONG, lambda: all(service.snapshot_seqno(it) > 300 for it in service.names)
    )
    require(has_gone_on, "no snapshot")
    service.kill()
    for name in service.names:
        segments_with(service.data(name), 51)[0].unlink()
    service.start(flags=["--hold"])
    dry_run = service.recover("--dry-run", "--floor", "51:" + "ab" * 32)
    expect(not dry_run.ok and dry_run.names("floor"), "a refusal that names the floor", dry_run)


def test_superseding_a_successor_that_nothing_shows_records_a_loss(site):
    service = site.service()
    service.pay(10)
    backup, office = service.back_up(site.dir / "backup"), copy_office(service, "copy")
    shared = service.seqno
    service.pay(50)
    settle(service)
    service.kill()
    service.lose_keepers()
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start(*CLEAN)
    require((unseen := service.recover_as_advised("--onto", ",".join(CLEAN))).ok, unseen)
    service.pay(1)
    service.kill(*CLEAN)
    service.lose_keepers()

    put_office_back(service, office)
    service.start(*THREE, flags=["--hold"])
    recovery = service.recover_as_advised("--supersede", unseen.json["fingerprint"])
    after = loss_after(recovery)
    expect(after is not None and after <= shared, f"a loss after {shared} or sooner", recovery.text)
    assert kept(service) == 60


def test_superseding_a_plan_that_ran_from_another_folder_records_a_loss(site):
    service, plan = site.service(), site.dir / "plan.json"
    service.pay(10)
    backup, shared = service.back_up(site.dir / "backup"), service.seqno
    service.pay(50)
    settle(service)
    service.kill()
    service.lose_keepers()
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start(*CLEAN)
    flags = "--dry-run", "--plan", plan, "--accept-loss", "--onto", ",".join(CLEAN)
    require((dry_run := service.recover(*flags)).ok, dry_run)
    office = copy_office(service, "copy")
    require((unseen := service.recover("--approved", plan)).ok, unseen)
    service.pay(1)
    service.kill(*CLEAN)
    service.lose_keepers()

    put_office_back(service, office)
    service.start(*THREE, flags=["--hold"])
    name = kedge("approve", plan, "--show").json["hash"]
    recovery = service.recover_as_advised("--supersede", name)
    after = loss_after(recovery)
    expect(after is not None and after <= shared, f"a loss after {shared} or sooner", recovery.text)
    assert kept(service) == 60


def test_superseding_a_plan_that_never_ran_loses_nothing(site):
    service, plan = site.service(), site.dir / "plan.json"
    require(service.recover("--dry-run", "--plan", plan).ok, "no plan")
    recovery = service.recover("--supersede", kedge("approve", plan, "--show").json["hash"])
    expect(is_lossless(recovery), "no loss", recovery)


def list_silent_mirrors(site, service, count):
    dark = site.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1024))
    settings, url = service.office / "operator.toml", f"https://127.0.0.1:{dark.getsockname()[1]}"
    tables = (
        f'[[mirrors]]\nname = "m{n}"\nurl = "{url}"\nkey = "{n:04x}{0:060}"\n' for n in range(count)
    )
    settings.write_text(
        settings.read_text().replace("[[mirrors]]", "".join(tables) + "[[mirrors]]")
    )
    return settings


@pytest.mark.parametrize("may_raise_it", [True, False])
def test_a_command_that_is_short_of_descriptors_takes_no_keeper_for_silent(site, may_raise_it):
    service = site.service(names=[*THREE, "mirror1"])
    service.pay(100)
    settle(service)
    service.kill(*THREE)
    service.lose_keepers(but=["keeper1"])
    service.add_empty_keepers()
    for name in THREE:
        empty(service.data(name))
    service.start(*THREE)
    settings = list_silent_mirrors(site, service, 99)

    def limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 1024 if may_raise_it else 64))

    words = program(), "--json", "recover", "--config", settings, "--dry-run", "--accept-loss"
    words += "--without-keepers", "--plan", site.dir / "plan.json"

    def dry_run():
        return json.loads(
            subprocess.run(words, capture_output=True, preexec_fn=limit, check=False).stdout
        )

    if may_raise_it:  # On a busy machine, the keeper can be slow enough to be reported as silent.
        is_found = within(LONG, lambda: dry_run().get("seqno", 0) >= service.seqno)
        expect(is_found, "the keeper's payments", dry_run())
    else:
        expect("ulimit" in str(said := dry_run()), "a refusal that names the limit", said)


def test_a_segment_that_another_machine_has_is_not_called_missing(site):
    """The killed run leaves each new replica the newest segments, and not those before."""
    service = site.service(names=[*THREE, "spare1"], snapshot_every=250)
    service.pay(600)
    await_signed(service, "spare1")
    service.kill("spare1")
    service.names.remove("spare1")
    service.pay(2000)
    await_evidence(service, *THREE)
    await_signed(service, "replica1")
    backup = site.dir / "backup"
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    destroy(service, *THREE)
    service.lose_keepers()
    service.names.append("spare1")
    service.prepare(*CLEAN[:2])
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start()
    last = service.recover("--dry-run").json["error"]["last"]
    killed_recovery(service, "mint", "--accept-loss-after", last)
    recovery = service.recover("--accept-loss-after", last)
    expect(recovery.ok and loss_after(recovery) == last, f"a loss after {last}", recovery)
    assert kept(service) == service.paid


def test_a_lost_archive_does_not_hide_the_way_back(site):
    """The only backup is from before the last recovery."""
    service, archive = archived_service(site, snapshot_every=250)
    pay_into_archive(service, 600)
    backup = service.back_up(site.dir / "backup")
    require((recovery := service.recover()).ok, recovery)
    destroy(service, *THREE)
    service.lose_keepers()
    empty(archive)
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start()
    expect(code(refusal := service.recover("--dry-run")) == "archive_unread", "it first", refusal)
    refusal = service.recover("--dry-run", "--without-archive")
    (earlier,) = service.office.glob("service.before-*.pem")
    expect(refusal.names(earlier.name), "the earlier certificate to be named", refusal.text)
    assert service.recover_as_advised("--without-archive", "--identity", earlier).ok
