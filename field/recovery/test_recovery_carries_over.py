"""What a recovery must carry over to the new identity, or tell of it, besides the ledger."""

import shutil
import time

from rigs.clocks import balance_at, clocks_off_by, stamp
from rigs.mirrors import (
    mirrored,
)
from rigs.operators import (
    APPROVALS,
    CLEAN,
    await_archive,
    code,
    copy_live_archive,
    copy_office,
    directory,
    kept,
    loss_after,
    planned,
    put_office_back,
    rotate_operator,
    settle,
    use_a_listed_key,
)
from rigs.outages import leader_first, lose_disks, takes_payments
from rigs.service import LONG, THREE, expect, known_issue, require, within


def test_a_time_stays_final_on_new_machines_whose_clocks_are_behind(site):
    service = site.service()
    service.pay(3)
    time.sleep(0.1)
    closed = stamp()
    require(balance_at(service, THREE[0], closed) == 3, "the balance is wrong")
    service.prepare(*CLEAN)
    with clocks_off_by("-10m"):
        service.start(*CLEAN)
    recovery = service.recover("--onto", ",".join(CLEAN))
    require(recovery.ok, recovery)
    service.kill(*THREE)
    service.pay(2)
    later = balance_at(service, CLEAN[0], closed)
    expect(later == 3, "the balance that was told", later)


def test_a_time_stays_final_if_only_the_archive_is_left_and_the_clocks_are_behind(site):
    (archive := site.dir / "archive").mkdir()
    service = site.service(archive=archive)
    service.pay(3)
    time.sleep(0.1)
    closed = stamp()
    require(balance_at(service, THREE[0], closed) == 3, "the balance is wrong")
    require(within(LONG, service.is_archived), "nothing is archived")
    service.kill()
    service.lose_keepers()
    service.prepare(*CLEAN)
    with clocks_off_by("-10m"):
        service.start(*CLEAN)
    require((recovery := service.recover_as_advised("--onto", ",".join(CLEAN))).ok, recovery)
    service.pay(2)
    later = balance_at(service, CLEAN[0], closed)
    expect(later == 3, "the balance that was told", later)


# It shows only if the payment reaches the leader before that steps down.
@known_issue("a tail that is kept beyond a loss can be dated before a final time", always=False)
def test_a_time_stays_final_although_a_deposed_leaders_tail_is_kept(isolated_site):
    service = isolated_site.service()
    service.pay(3)
    settle(service)
    leader, *others = leader_first(service)
    isolated_site.network.cut(service.ports_of(leader), service.ports_of(*others))
    require(not takes_payments(service, leader), "it was not cut off")
    closed = stamp()
    require(balance_at(service, others[0], closed) == 3, "the balance is wrong")
    service.kill()
    service.lose_keepers()
    isolated_site.network.heal()
    lose_disks(service, *others)
    service.start(leader)
    require(loss_after(service.recover_as_advised()), "no recovery")
    later = balance_at(service, leader, closed)
    expect(later == 3, "the balance that was told", later)


def test_the_run_itself_says_that_root_replaces_the_operators(site):
    service = site.service()
    service.pay(3)
    settle(service)
    service.kill()
    service.lose_keepers()
    service.new_key("next")
    for kind in ("pem", "key"):
        shutil.copy(service.office / f"next.{kind}", service.office / f"operator.{kind}")
    for name in THREE:
        shutil.copy(service.office / "next.pem", service.node(name) / "operator.pem")
    service.start(flags=["--hold"])
    recovery = service.recover_as_advised()
    expect(recovery.ok and recovery.names("ONLY operator"), "a warning", recovery.text)


def test_a_keeper_that_turns_a_revoked_key_away_is_not_taken_for_dead(site):
    archive = site.dir / "store"
    archive.mkdir()
    service = site.service(archive=archive, **APPROVALS)
    service.pay(100)
    await_archive(service)
    service.prepare(*CLEAN)
    older, before = copy_office(service, "older"), copy_live_archive(archive, site.dir / "before")
    revoked = rotate_operator(service)
    service.pay(300)
    settle(service, "keeper1")
    service.kill(*THREE)
    service.lose_keepers(but=["keeper1"])
    shutil.rmtree(archive)
    before.rename(archive)
    put_office_back(service, older)
    service.start(*CLEAN)

    refused = planned(service, "--accept-loss")[0]
    is_named = code(refused) == "not_admitted" and refused.names("keeper1")
    expect(is_named, "a refusal that names the keeper", refused)
    use_a_listed_key(service)
    recovery = service.recover("--approved", planned(service, "--accept-loss")[1])
    expect(recovery.ok and kept(service) == service.paid, "every payment", recovery)
    assert revoked not in directory(service)["operator"]


def test_a_mirror_on_an_empty_disk_casts_no_doubt_on_the_key(site):
    archive = site.dir / "store"
    archive.mkdir()
    service = mirrored(site, archive=archive, **APPROVALS)
    service.pay(100)
    await_archive(service)
    service.lose_keepers()
    lose_disks(service, *service.names)
    dry_run, plan = planned(service, "--accept-loss")
    expect(dry_run.ok and not dry_run.names("not_admitted"), "a plan", dry_run)
    recovery = service.recover("--approved", plan)
    expect(recovery.ok and not recovery.names("not_admitted"), "no doubt", recovery.text)
    assert kept(service) == service.paid
