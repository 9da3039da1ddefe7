"""A recovery finds the archive and the keepers, although the operator's files are few or old."""

import shutil

import pytest

from rigs.disasters import machine_images
from rigs.keepers import counts
from rigs.mirrors import await_mirror
from rigs.operators import (
    await_archive,
    code,
    copy_live_archive,
    copy_office,
    is_lossless,
    kept,
    put_office_back,
    set_archive,
    settle,
)
from rigs.service import (
    KEEPERS,
    LONG,
    THREE,
    empty,
    expect,
    kedge,
    known_issue,
    release,
    require,
    table,
    within,
)


def backed_up(site, *others, **settings):
    """One replica, with a backup in the site's folder."""
    service = site.service(names=["replica1", *others], **settings)
    service.pay(7)
    service.back_up(site.dir / "backup")
    return service


def archiving(site):
    (site.dir / "store").mkdir()
    return backed_up(site, archive=site.dir / "store")


def pay_and_lose_all(service):
    service.pay(10)
    await_archive(service)
    service.kill()
    service.lose_keepers()


def new_machine(site, service, name):
    """Prepared from a file of its own, and given the backup."""
    new, described = site.machines(service.office, [name]), site.dir / "new.toml"
    described.write_text(table(new.role(name), name, new.ports[name]))
    made = kedge("init", "--config", described, "--dir", service.office, "--add")
    require(made.ok, made)
    shutil.copytree(site.dir / "backup", new.data(name), dirs_exist_ok=True)
    return new


@pytest.mark.parametrize(("name", "has_description"), [("spare1", False), ("replica2", True)])
def test_a_machine_that_is_prepared_in_a_disaster_reads_the_archive(site, name, has_description):
    service = archiving(site)
    pay_and_lose_all(service)
    if not has_description:
        service.office.with_suffix(".toml").unlink()
    new = new_machine(site, service, name)
    new.start()
    require((recovery := service.recover_as_advised("--onto", name)).ok, recovery)
    expect(kept(new) == service.paid, "every archived payment", kept(new))


def test_no_loss_is_offered_while_no_machine_is_set_to_read_the_archive(site):
    service = archiving(site)
    pay_and_lose_all(service)
    service.office.with_suffix(".toml").unlink()
    new = new_machine(site, service, "spare1")
    set_archive(new.node("spare1") / "node.toml", None)
    new.start()
    refusal = service.recover_as_advised("--onto", "spare1")
    expect(code(refusal) == "archive_unread" and refusal.names("store"), "a refusal", refusal)
    assert service.recover_as_advised("--onto", "spare1", "--without-archive").ok


def restart_with_archive(service, place):
    service.stop()
    set_archive(service.node("replica1") / "node.toml", place)
    service.start()


def add_archive(service, name, place):
    service.stop(name)
    settings = service.node(name) / "node.toml"
    settings.write_text(f'archive = "{place}"\n{settings.read_text()}')
    service.start(name)


def move_archive(service, old, new):
    await_archive(service)
    service.stop()
    shutil.copytree(old, new, dirs_exist_ok=True)
    set_archive(service.node("replica1") / "node.toml", new)


def await_note(place):
    expect(within(LONG, (place / "kedge-archive-moved").exists), "a note in the old place", "none")


@pytest.mark.parametrize("old_place", ["at hand", "away at first"])
def test_an_archive_that_moved_without_the_operators_files_is_not_read_in_its_old_place(
    site, old_place
):
    service, store, moved = archiving(site), site.dir / "store", site.dir / "moved"
    move_archive(service, store, moved)
    if old_place == "away at first":
        away = store.rename(site.dir / "away")
        service.start()
        service.pay(1)
        await_archive(service)
        service.stop()
        away.rename(store)
    service.start()
    await_note(store)
    pay_and_lose_all(service)
    new = new_machine(site, service, "spare1")
    new.start()
    refusal = service.recover_as_advised("--onto", "spare1")
    expect(code(refusal) == "archive_unread" and refusal.names(moved), "the new place", refusal)
    new.stop()
    set_archive(new.node("spare1") / "node.toml", moved)
    new.start()
    require((recovery := service.recover_as_advised("--onto", "spare1")).ok, recovery)
    expect(kept(new) == service.paid, "every archived payment", kept(new))


def test_a_replica_that_missed_the_move_does_not_hide_it(site):
    store, moved = site.dir / "store", site.dir / "moved"
    service = site.service(archive=store)
    service.pay(7)
    await_archive(service)
    copy_live_archive(store, moved)
    for name in THREE[:2]:
        service.stop(name)
        set_archive(service.node(name) / "node.toml", moved)
        service.start(name)
        require(service.opens(LONG), f"{name} is not back")
    await_note(store)
    runs = set(store.glob("unsealed/*"))
    service.pay(10)
    settle(service)
    service.kill(*THREE[:2])
    service.stop("replica3")  # It still has the old place, and uploads as it stops.
    require(set(store.glob("unsealed/*")) - runs, "the old place got no run")
    drill = kedge("rehearse", "--archive", store, "--identity", service.identity)
    expect(code(drill) == "archive_unread" and drill.names(moved), "the new place", drill)


@pytest.mark.parametrize("third", ["moved", "store"])
def test_a_replica_that_missed_a_second_move_does_not_hide_it(site, third):
    service, first, second = archiving(site), site.dir / "store", site.dir / "second"
    move_archive(service, first, second)
    service.start()
    await_note(first)
    put_back = machine_images(service, "replica1")
    require(service.opens(LONG), "it is not back")
    move_archive(service, second, site.dir / third)
    service.start()
    require(within(LONG, (second / "kedge-archive-moved").exists), "no second note")
    put_back()
    # It writes this again after it has looked at its own archive's.
    (first / "kedge-archive-moved").unlink()
    service.start()
    require(within(LONG, (first / "kedge-archive-moved").exists), "no note again")
    service.stop()
    drill = kedge("rehearse", "--archive", second, "--identity", service.identity)
    expect(code(drill) == "archive_unread", "a refusal", drill)


@pytest.mark.parametrize("how", ["moved back", "under another name"])
def test_an_archive_that_is_where_the_operators_files_say_is_not_doubted(site, how):
    service, store, other = archiving(site), site.dir / "store", site.dir / "other"
    if how == "moved back":
        move_archive(service, store, other)
        service.start()
        await_note(store)
        move_archive(service, other, store)
        service.start()
    else:
        await_archive(service)
        other.symlink_to(store)
        restart_with_archive(service, other)
        await_note(store)
    pay_and_lose_all(service)
    new = new_machine(site, service, "spare1")
    new.start()
    recovery = service.recover_as_advised("--onto", "spare1")
    expect(recovery.ok and kept(new) == service.paid, "every archived payment", recovery)


@pytest.mark.parametrize("survivor", [None, "spare2"], ids=["no survivor", "a spare without it"])
def test_an_archive_that_was_first_set_without_the_operators_files_is_not_missed(site, survivor):
    service, store = backed_up(site, *filter(None, [survivor])), site.dir / "store"
    store.mkdir()
    require(kedge("archive", "init", "--archive", store, "--identity", service.identity).ok, "init")
    add_archive(service, "replica1", store)
    if survivor:
        require(within(LONG, (service.data(survivor) / "archive-was").exists), "it is not told")
        service.stop(survivor)
        service.names.remove(survivor)
    pay_and_lose_all(service)
    new = new_machine(site, service, "spare1")
    new.start()
    if survivor:
        service.start(survivor)
    words = service.recovery_words("--onto", "spare1")
    for flags in [], ["--dry-run", "--accept-loss", "--plan", site.dir / "plan.json"]:
        refusal = kedge(*words, *flags)
        expect(code(refusal) == "archive_unread", "a refusal", refusal)
        expect(not refusal.names("--accept-loss-after"), "no offer of a loss", refusal)
    add_archive(new, "spare1", store)
    require((recovery := service.recover_as_advised("--onto", "spare1")).ok, recovery)
    expect(kept(new) == service.paid, "every archived payment", kept(new))


@known_issue("an archive's old place that could never be told of the move passes for the archive")
def test_an_archive_that_moved_from_a_place_out_of_reach_is_missed(site):
    service, store, moved = archiving(site), site.dir / "store", site.dir / "moved"
    move_archive(service, store, moved)
    away = store.rename(site.dir / "away")
    service.start()
    pay_and_lose_all(service)
    away.rename(store)
    new = new_machine(site, service, "spare1")
    new.start()
    recovery = service.recover_as_advised("--onto", "spare1")
    holds = kept(new) == service.paid if recovery.ok else code(recovery) == "archive_unread"
    expect(holds, "every archived payment, or a refusal", recovery)


def test_a_mirror_shows_the_keepers_that_the_backup_and_the_folder_lack(site):
    with release("0.5.0"):
        service, keepers = backed_up(site, "mirror1", without_keepers=True), KEEPERS[:3]
        before = copy_office(service, "before")
        service.settings.pop("without_keepers")
        service.prepare(*keepers)
        service.start(*keepers)
        service.operate("keeper", "add", *keepers, "--timeout", LONG)
    service.stop()
    service.start()
    service.pay(10)
    await_mirror(service)
    require(within(LONG, lambda: all(counts(service, name) for name in keepers)), "no keepers")
    service.kill("replica1")
    empty(service.data("replica1"))
    put_office_back(service, before)
    new = new_machine(site, service, "spare1")
    new.start()
    recovery = service.recover("--onto", "spare1")
    expect(is_lossless(recovery), "the keepers' word", recovery)
    assert kept(new) == service.paid


@pytest.mark.parametrize("command", ["rehearse", "inspect", "audit"])
def test_a_drill_of_the_place_that_the_archive_has_left_names_the_new_one(site, command):
    service, store, moved = archiving(site), site.dir / "store", site.dir / "moved"
    move_archive(service, store, moved)
    service.start()
    await_note(store)
    service.pay(10)
    await_archive(service)
    service.stop()

    def drill(place):
        return kedge(command, "--archive", place, "--identity", service.identity)

    old = drill(store)
    expect(old.names("archive_unread") and old.names(moved), "the new place", old)
    assert old.ok == (command != "rehearse")
    assert (new := drill(moved)).ok and not new.names("archive_unread"), new
