"""A recovery that cannot rest on the keepers alone keeps what it can reach, and admits the rest."""

import shutil
import time

from rigs.archives import archived_service
from rigs.disasters import destroy, expect_nothing_lost, kept_service, lose_everything
from rigs.keepers import copy_machines
from rigs.operators import await_archive, code, kept, loss_after, settle
from rigs.service import KEEPERS, THREE, expect, release, require
from rigs.upgrading import add_first_keepers, restart_in_this_release, service_without_keepers


def lose_all_but(service, backup):
    lose_everything(service)
    service.stop("spare7")
    shutil.copytree(backup, service.data("spare7"), dirs_exist_ok=True)
    service.start("spare7")


def test_without_keepers_takes_the_log_of_those_that_are_left(site):
    service = kept_service(site)
    service.pay(10)
    backup = service.back_up(site.dir / "backup")
    service.pay(700)
    settle(service)
    destroy(service, *KEEPERS[:3])
    lose_all_but(service, backup)
    service.add_empty_keepers()
    recovery = service.recover_as_advised("--without-keepers")
    assert recovery.ok, recovery
    expect(kept(service) == service.paid, f"{service.paid} payments", kept(service))


def test_prepared_machines_do_not_prove_that_a_service_has_no_keepers(site):
    service, unused = service_without_keepers(site), [f"keeper{number}" for number in range(4, 8)]
    with release("0.5.0"):
        backup = service.back_up(site.dir / "backup")
    add_first_keepers(service)
    restart_in_this_release(service)
    service.pay(100)
    service.prepare(*unused)
    service.start(*unused)
    service.kill(*KEEPERS[:3])
    lose_all_but(service, backup)
    recovery = service.recover_as_advised()
    expect(code(recovery) == "too_few_keepers", "a call for the keepers", recovery)
    service.start(*KEEPERS[:3])
    expect_nothing_lost(service, service.recover())


def forked_before_the_keepers(site, with_them, without):
    """Under 0.5.0, replicas go back to before they had keepers, and pay on without them.

    Also gives the last seqno that the keepers hold.
    """
    service = service_without_keepers(site)
    with release("0.5.0"):
        roll_back = copy_machines(service, site.dir / "images", *THREE)
        add_first_keepers(service, KEEPERS)
        service.pay(with_them)
        held = service.seqno
        roll_back()
        service.start(*THREE)
        for _ in range(3):
            service.pay(without)
    restart_in_this_release(service)
    return service, held


def test_a_shorter_branch_that_was_acknowledged_is_a_loss(site):
    service, _ = forked_before_the_keepers(site, with_them=100, without=1)
    recovery = service.recover()
    expect(recovery.json.get("completeness") != "keepers", "no claim of no loss", recovery)


def test_a_loss_is_dated_before_the_keepers_payments_that_it_drops(site):
    service, dropped = forked_before_the_keepers(site, with_them=1, without=100)
    service.recover()
    service.add_empty_keepers()
    recovery = service.recover_as_advised("--without-keepers")
    after = loss_after(recovery)
    expect(not recovery.ok or after < dropped, f"a loss before seqno {dropped}", after)


def test_a_keeper_that_can_get_no_ledger_is_not_waited_for(site):
    service, _ = archived_service(site, names=[*THREE, *KEEPERS])
    service.kill("keeper5")
    require((first := service.recover()).ok, first)
    service.pay(10)
    await_archive(service)
    destroy(service, *KEEPERS[:4])
    lose_everything(service)
    service.start("keeper5")
    service.add_empty_keepers()
    began = time.monotonic()
    require((recovery := service.recover_as_advised("--without-keepers")).ok, recovery)
    took = time.monotonic() - began
    expect(took < 100, "less than a keeper gets to load a ledger", f"{took:.0f} s")
