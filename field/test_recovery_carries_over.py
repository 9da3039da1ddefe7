"""What a recovery must carry over to the new identity, or tell of it, besides the ledger."""

import shutil
import time

from operators import CLEAN, loss_after, settle
from outages import leader_first, lose_disks, repeat_until_done, takes_payments
from rig import LONG, THREE, expect, kedge, known_issue, require
from test_final_times import balance_at, stamp
from test_mirror_disasters import (
    await_mirror,
    await_saved,
    expect_all_kept,
    lose_replicas,
    mirrored,
)
from test_times import clocks_off_by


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


@known_issue("a tail that is kept beyond a loss can be dated before a time that was final")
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
    service.new_key("next")
    for kind in ("pem", "key"):
        shutil.copy(service.office / f"next.{kind}", service.office / f"operator.{kind}")
    for name in THREE:
        shutil.copy(service.office / "next.pem", service.node(name) / "operator.pem")
    service.start(flags=["--hold"])
    recovery = service.recover()
    expect(recovery.ok and recovery.names("ONLY operator"), "a warning", recovery.text)


def test_the_kept_opening_is_used_although_a_mirrors_snapshot_would_do(site):
    service, backup = mirrored(site), site.dir / "backup"
    service.pay(1200)
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    service.pay(2000)
    require(service.recover().ok, "no recovery")
    opened = service.seqno
    service.pay(1200)
    await_mirror(service)
    await_saved(service, opened)
    lose_replicas(service)
    shutil.copytree(backup, service.data(THREE[0]), dirs_exist_ok=True)
    expect_all_kept(service)
    readable = service.payments_from(1, LONG)
    expect(readable == (service.paid, 200), "all of the history", readable)
