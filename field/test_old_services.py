"""Machines come back that still believe in voters, or in an identity, that the service has left."""

import shutil
import signal
import time

import pytest
from rig import LONG, THREE, expect, require, within

SPARES = ("spare1", "spare2", "spare3")
# A roll call that may be held at all is over in about a second.
WATCH = 6


def image(service, name, folder):
    """Copies `folder` of a paused node, and gives the function that puts the copy back."""
    copy = service.office / f"image-{name}"
    service.signal(signal.SIGSTOP, name)
    shutil.copytree(folder, copy)
    service.signal(signal.SIGCONT, name)

    def put_back():
        service.kill(name)
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)

    return put_back


def any_answers(service, names):
    return within(WATCH, lambda: [n for n in names if service.call(n, "/v1/accounts/B")[0] == 200])


@pytest.mark.parametrize("founders", [THREE[:1], THREE])
def test_founders_that_are_rolled_back_do_not_reopen_by_themselves(site, founders):
    service = site.service(names=founders)
    put_back = [image(service, name, service.data(name)) for name in founders]
    later = [f"replica{n}" for n in range(4, 5 + len(founders))]
    service.prepare(*later)
    service.start(*later)
    for name in later:
        service.operate("replica", "add", name)
    service.pay(100)

    service.signal(signal.SIGSTOP, *later)
    for one in put_back:
        one()
    service.start(*founders)
    stale = any_answers(service, founders)
    expect(not stale, "no answer from the old ledger", stale)
    assert within(LONG, lambda: "rolled back" in service.status(founders[0]).get("message", ""))

    service.signal(signal.SIGCONT, *later)
    assert service.opens(LONG)
    assert service.balance() == 100


def test_lost_replicas_stay_shut_on_the_word_of_their_spares(site):
    service = site.service(names=THREE + SPARES)
    service.pay(100)
    require(service.opens(LONG), "the spares are behind")
    old = shutil.copy(service.identity, site.dir / "old.pem")
    service.kill(*THREE)
    require(service.recover_as_advised().ok, "no recovery")
    service.pay(10)

    service.identity = old
    service.start(*THREE)
    stale = any_answers(service, THREE)
    expect(not stale, "no answer under the ended identity", stale)

    def knows(name):
        return service.status(name).get("state") == "recovering"

    assert within(LONG, lambda: all(map(knows, THREE)))
    service.kill()
    service.start(*THREE)
    stale = any_answers(service, THREE)
    expect(not stale, "no answer once the spares are gone too", stale)


def test_a_drill_on_the_spares_keeps_nobody_from_reopening(site):
    service = site.service(names=THREE + SPARES)
    service.pay(100)
    require(service.opens(LONG), "the spares are behind")
    drill = service.recover_as_advised("--drill")
    require(drill.ok, f"drill: {drill}")
    time.sleep(WATCH)
    service.kill(*THREE)
    service.start(*THREE)
    assert service.try_to_pay(seconds=LONG)


@pytest.mark.parametrize("whole_machine", [False, True])
def test_a_lone_site_that_is_rolled_back_does_not_forget_its_fence(site, whole_machine):
    old_side, lone, new_side = THREE, "replica4", ("replica5", "spare1", "spare2")
    sites = dict(zip((*old_side, lone, *new_side), "aabdccc", strict=True))
    service = site.service(names=sites, sites_needed=3)
    service.pay(100)
    require(service.opens(LONG), "some node is behind")
    old = shutil.copy(service.identity, site.dir / "old.pem")
    put_back = image(service, lone, service.node(lone) if whole_machine else service.data(lone))
    service.signal(signal.SIGSTOP, *old_side)
    recovered = service.recover_as_advised("--onto", ",".join(new_side), "--sites-needed", 1)
    require(recovered.ok, f"no recovery: {recovered}")

    put_back()
    service.kill(*new_side)
    service.signal(signal.SIGCONT, *old_side)
    service.identity = old
    service.start(lone)
    paid = service.try_to_pay(seconds=2 * WATCH)
    expect(not paid, "no payment under the ended identity", f"seqno {service.seqno}")


def test_two_rollbacks_beside_a_replica_that_kept_running_lose_nothing(isolated_site):
    names = [f"replica{n}" for n in range(1, 8)]
    service, network = isolated_site.service(names=names), isolated_site.network
    names.sort(key=service.leader().__ne__)
    near, rolled, crashed, far = names[:2], names[2:4], names[4:6], names[6:]
    put_back = [image(service, name, service.data(name)) for name in rolled]
    network.cut(service.ports_of(*near, *rolled), service.ports_of(*crashed, *far))
    service.pay(100)
    time.sleep(WATCH)

    service.kill(*crashed)
    for one in put_back:
        one()
    service.signal(signal.SIGSTOP, *near, *far)
    network.heal()
    network.cut(service.ports_of(*near), service.ports_of(*rolled, *crashed, *far))
    service.signal(signal.SIGCONT, *near, *far)
    service.start(*rolled, *crashed)
    stale = any_answers(service, rolled + crashed + far)
    expect(not stale, "no answer without the payments", stale)
    network.heal()
    assert service.opens(LONG)
    assert service.balance() == 100
