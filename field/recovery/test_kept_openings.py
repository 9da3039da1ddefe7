"""`service.opening/` has all that it can of the newest segments, and gives up none that is rare."""

import shutil

from rigs.disks import slow_disks, use_faulty_disks
from rigs.operators import CLEAN, code, kept, settle, warnings
from rigs.service import LONG, THREE, expect, require, sealed_ends, within


def sealed(site, segments):
    service = site.service(snapshot_every=250)
    service.pay(250 * segments)
    settle(service)
    for data in map(service.data, THREE):
        require(within(LONG, lambda data=data: len(sealed_ends(data)) >= segments), "not sealed")
    return service, service.office / "service.opening"


def last_resort(service):
    """Only that keeps the opening, since a recovery through the keepers leaves it with them."""
    service.lose_keepers()
    return service.recover_as_advised()


def is_quiet(recovery):
    return "not_archived" not in warnings(recovery)


def test_a_segment_that_no_replica_has_stays_and_a_short_copy_is_said(site):
    service, opening = sealed(site, 8)
    require((recovery := last_resort(service)).ok and is_quiet(recovery), recovery)
    held = sealed_ends(opening)
    service.pay(1000)
    settle(service)
    service.stop()
    for name in THREE:
        sorted(service.data(name).glob("ledger/*.segment"))[3].unlink()
    service.start()
    settle(service)
    rare = sorted(held)[3]
    require((recovery := last_resort(service)).ok, recovery)
    everywhere = sealed_ends(opening) | sealed_ends(service.data("replica1"))
    expect(rare in everywhere, "the last copy of a segment to stay", sorted(everywhere))
    is_whole = held <= sealed_ends(opening)
    expect(is_whole or "not_archived" in warnings(recovery), "all, or a warning", recovery.text)


def test_machines_that_are_still_fetching_do_not_cut_it_short(site):
    service, opening = sealed(site, 60)
    held = sealed_ends(service.data("replica1"))
    service.kill("replica2", "replica3")
    service.lose_keepers()
    site.add_spares(service, [f"spare{number}" for number in range(1, 5)])
    require((recovery := service.recover_as_advised()).ok, recovery)
    expect(held <= sealed_ends(opening), f"{len(held)} segments", len(sealed_ends(opening)))


def test_the_segments_of_a_branch_that_is_left_are_set_aside(site):
    service, opening = sealed(site, 2)
    backup, first = service.back_up(site.dir / "backup"), site.dir / "first.pem"
    shutil.copy(service.identity, first)
    service.pay(500, "only-here")
    require((left := last_resort(service)).ok, left)
    service.restore(backup)
    flags = ["--identity", first, "--supersede", left.json["fingerprint"]]
    require((recovery := service.recover_as_advised(*flags)).ok, recovery)
    copies = sum(it.read_bytes().count(b"only-here") for it in opening.rglob("*.segment*"))
    expect(copies >= 500, "the 500 payments that only it held", copies)


def with_a_backup_from_before_the_last_recovery(site):
    service, _ = sealed(site, 1)
    backup = service.back_up(site.dir / "backup")
    service.pay(250 * 60)
    require((recovery := last_resort(service)).ok and is_quiet(recovery), recovery)
    return service, backup


def test_a_machine_that_waits_for_a_ledger_does_not_sweep_away_what_is_handed_in(site):
    service, backup = with_a_backup_from_before_the_last_recovery(site)
    use_faulty_disks(site)
    slow_disks(service, 80, *THREE)
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)


def test_an_opening_that_no_machine_can_store_is_no_reason_to_go_back(site):
    service, backup = with_a_backup_from_before_the_last_recovery(site)
    service.restore(backup)
    (opening,) = service.office.glob("service.opening/ledger/*-open-*")
    last = max(set(opening.parent.iterdir()) - {opening})
    for name in THREE:
        (service.data(name) / "ledger" / last.name).mkdir(parents=True)
    refused = service.recover()
    expect(code(refused) == "storage_failed", "a refusal that names the disks", refused)
    assert not refused.names("--identity")
    for name in THREE:
        (service.data(name) / "ledger" / last.name).rmdir()
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)


def test_a_drill_takes_the_opening_from_the_office_as_a_recovery_would(site):
    service = site.service()
    service.pay(1500)
    backup = service.back_up(site.dir / "backup")
    service.pay(100)
    require((recovery := last_resort(service)).ok, recovery)
    service.prepare(*CLEAN)
    shutil.copytree(backup, service.data(CLEAN[0]), dirs_exist_ok=True)
    service.start(*CLEAN)
    drill = service.recover("--drill")
    expect(drill.ok and drill.json["seqno"] >= service.seqno, "a drill of all of it", drill)
    assert service.recover("--end-drill").ok
    assert not any(sealed_ends(service.data(name)) for name in CLEAN[1:])
    service.pay(1)
