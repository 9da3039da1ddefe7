"""History that only a former machine or an imported folder holds is fetched, or alarmed of."""

import shutil

import pytest

from rigs.bank_programs import image_of
from rigs.gaps import make_hole
from rigs.imports import import_from, importer
from rigs.operators import await_evidence, killed_recovery
from rigs.service import LONG, THREE, expect, kedge, require, within


def test_imported_history_can_be_read(site):
    history = site.dir / "history"
    made = kedge("synth", "--dir", history, "--size", "2MB", "--snapshot-every", 500)
    require(made.ok, f"synth: {made}")
    service = importer(site, history / "data")
    service.start(*service.keepers)
    require((imported := import_from(service, history / "service.pem")).ok, imported)
    status = service.ask("/v1/transactions/2000", caller="operator", seconds=LONG)[0]
    expect(status == 200, "an imported transaction", status)


def test_history_is_fetched_from_the_machines_of_two_moves_ago(site):
    service = site.service()
    service.pay(10_000, "x" * 500)
    require(service.opens(LONG), "the replicas are not current")
    second, third = (["replica4"], ["replica5"])
    service.prepare(*second)
    service.start(*second)
    killed_recovery(service, "publish", "--onto", *second)
    service.kill()
    for name in (*second, *service.keepers):
        make_hole(service.data(name), range(5000))
    service.prepare(*third)
    service.start(*second, *third, *service.keepers)
    moved = service.recover("--onto", *third)
    require(moved.ok, f"the second move: {moved}")

    def is_alarmed():
        return any("former replica" in it for it in service.status("replica5").get("alarms", []))

    expect(within(LONG, is_alarmed), "an alarm", service.status("replica5"))
    service.start(*THREE)
    is_whole = within(LONG, lambda: service.status("replica5").get("history_complete"))
    expect(is_whole, "the whole history", service.status("replica5"))
    assert not is_alarmed()


@pytest.mark.parametrize("restarted", [THREE, [*THREE, "spare1"]], ids=["replicas", "all"])
def test_a_backup_on_a_machine_without_a_seat_is_fetched_after_a_restart(site, restarted):
    service = site.service(snapshot_every=500)
    service.pay(6000)
    backup = service.back_up(site.dir / "backup")
    service.pay(1100)
    await_evidence(service, *THREE)
    make_hole(later := image_of(service, site.dir / "later"), range(5000))
    service.restore(later)
    service.prepare("spare1")
    shutil.copytree(backup, service.data("spare1"), dirs_exist_ok=True)
    service.start("spare1")
    plan, key = site.dir / "plan.json", service.office / "operator"
    require(service.recover("--dry-run", "--accept-loss", "--plan", plan).ok, "no plan")
    require(kedge("approve", plan, "--cert", f"{key}.pem", "--key", f"{key}.key").ok, "unsigned")
    killed_recovery(service, "publish", "--approved", plan)
    service.kill(*restarted)
    service.start(*restarted)
    require((recovery := service.recover("--approved", plan)).ok, recovery)
    fetched = service.payments_from(1, LONG)
    expect(fetched == (service.paid, 200), "all of the history", fetched)
    notes = [service.data(name) / "unseated" for name in THREE]
    expect(within(LONG, lambda: not any(it.exists() for it in notes)), "no note left", notes)
