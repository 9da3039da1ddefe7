"""Disks, backups and archives of every release come back whole, and open with keepers."""

import shutil

import pytest

from rigs.gaps import sealed
from rigs.imports import importer
from rigs.operators import APPROVALS, await_archive, killed_recovery, planned
from rigs.releases import STATE, expect_kept_whole, released_service, state, take_the_last_resort
from rigs.service import (
    KEEPERS,
    LONG,
    THREE,
    empty,
    expect,
    kedge,
    release,
    require,
    sealed_ends,
    within,
)

VERSIONS = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"]


def unbroken_end(archive):
    """0.1.0 may upload a segment before the one that precedes it."""
    end = 0
    for last, file in sealed(archive).items():
        end = last if int(file.name.split("-")[0]) == end + 1 else end
    return end


@pytest.mark.parametrize("source", ["disks", "backup", "archive"])
@pytest.mark.parametrize(
    ("version", "keepers"),
    [*((version, ()) for version in VERSIONS), ("0.5.0", KEEPERS[:3])],
    ids=[*VERSIONS, "0.5.0 with keepers"],
)
def test_the_last_resort_brings_back_a_released_service(site, version, keepers, source):
    (archive := site.dir / "archive").mkdir()
    settings = {"archive": archive} if source == "archive" else {}
    service = released_service(site, version, keepers, **settings)
    with release(version):
        service.pay(750)
        require(service.recover().ok, "no recovery")
        service.pay(800)
        backup = service.back_up(site.dir / "backup", "reach")
        if source == "archive" and version == "0.1.0":  # It archived only sealed segments.
            last = service.seqno
            service.pay(1000)
            require(within(LONG, lambda: unbroken_end(archive) >= last), "no upload")
        elif source == "archive":
            await_archive(service)
        service.stop()
        stored = state("rehearse", backup, service.identity)
    assert state("rehearse", backup, service.identity) == stored
    assert state("rehearse --full-replay", backup, service.identity) == stored

    service.lose_keepers()
    for name in THREE if source != "disks" else ():
        empty(service.data(name))
    if source == "backup":
        shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*THREE)
    take_the_last_resort(service)
    if source == "archive" and version == "0.1.0":
        expect(1550 <= service.balance() <= service.paid, "all that was sealed", service.balance())
        service.paid = service.balance()
    for loss in service.ask("/v1/recoveries")[1]["recoveries"][1:]:
        assert service.as_bank("acknowledge", loss["epoch"]).ok
    expect_kept_whole(service)

    service.stop()
    disk = service.data("keeper11"), service.identity
    state("audit", *disk)
    assert state("rehearse", *disk) == state("rehearse --full-replay", *disk)


@pytest.mark.parametrize("step", [None, "mint", "record", "publish", "open"])
def test_one_approved_plan_takes_format_3_to_keepers_and_leads_the_banks_there(site, step):
    service = released_service(site, "0.4.0", **APPROVALS)
    service.pay(600)
    service.stop()
    service.lose_keepers()
    service.start(*THREE)
    service.add_empty_keepers()
    dry_run, plan = planned(service)
    require(dry_run.ok, dry_run)
    if step:
        killed_recovery(service, step, "--approved", plan)
    recovery = take_the_last_resort(service, "--approved", plan)
    expect(recovery.json["following"] == "approved", "banks to follow", recovery.text)
    listed = kedge("directory", "--dir", service.office, "--timeout", LONG).json
    expect(listed["operators_needed"] == 2, "approvals as before", listed)
    service.pay(1)
    assert service.balance() == service.paid


@pytest.mark.parametrize("version", VERSIONS)
def test_a_released_data_directory_and_its_archive_open_whole(site, version):
    folder = site.dir / "history"
    archive, data, identity = folder / "archive", folder / "data", folder / "service.pem"
    with release(version):
        made = kedge(
            *("synth", "--dir", folder, "--archive", archive, "--size", "2MB", "--accounts", 200),
            *("--snapshot-every", 1000, "--recoveries", 3, "--crashed", 1),
        )
    require(made.ok, made)
    stored = [made.json[part] for part in STATE]
    assert state("rehearse", data, identity, "--archive", archive) == stored
    assert state("rehearse --full-replay", data, identity, "--archive", archive) == stored
    state("audit", data, identity, "--archive", archive)

    alone = kedge("rehearse", "--archive", archive, "--identity", identity)
    assert alone.ok, alone
    if version == "0.1.0":  # It archived only sealed segments.
        assert alone.json["seqno"] == max(sealed_ends(archive))
    else:
        assert [alone.json[part] for part in STATE] == stored


@pytest.mark.parametrize("version", VERSIONS)
def test_a_released_history_is_imported_with_keepers(site, version):
    folder = site.dir / "history"
    with release(version):
        made = kedge("synth", "--dir", folder, "--size", "1MB", "--snapshot-every", 1000)
    require(made.ok, made)
    service = importer(site, folder / "data", **APPROVALS)
    service.start(*service.keepers)
    flags = "--import", service.office.with_suffix(".toml"), "--identity", folder / "service.pem"
    dry_run, plan = planned(service, *flags)
    require(dry_run.ok, dry_run)
    imported = service.recover(*flags, "--approved", plan)
    expect(len(imported.json.get("new_keepers", [])) == 3, "three keepers", imported)
    listed = kedge("directory", "--dir", service.office, "--timeout", LONG).json
    expect(listed["operators_needed"] == 2, "the new service's settings", listed)
    service.stop()
    audit = state("audit", service.data("keeper1"), service.identity)
    assert audit[0] > made.json["seqno"]
