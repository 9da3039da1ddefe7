"""Everybody finds the service again through its keepers, wherever a recovery has moved it."""

import shutil

from rigs.bank_programs import Desk
from rigs.keepers import counts
from rigs.service import KEEPERS, LONG, THREE, require, within

NEW = ("spare1", "spare2", "spare3")


def test_banks_new_workers_and_mirrors_follow_onto_machines_they_never_heard_of(site):
    service = site.service(names=(*THREE, *KEEPERS, "mirror1"))
    desks = {
        (by, age): Desk(service, site.dir / f"{age}-{by}", THREE)
        for by in ("command", "python")
        for age in ("old", "new")
    }
    follower = Desk(service, site.dir / "follower", THREE)
    for by in ("command", "python"):
        require(desks[by, "old"].pay(by) == "settled", "the first payments")
    service.kill(*THREE, "mirror1")
    site.add_spares(service, NEW)
    require((done := service.recover("--onto", ",".join(NEW))).ok, done)
    service.kill(*KEEPERS[:2])

    assert [desk.pay(by) for (by, _), desk in desks.items()] == ["settled"] * 4
    assert follower.run("follow", "--once").json["changed"]
    service.start("mirror1")
    assert within(LONG, lambda: service.call("mirror1", "/v1/accounts/B")[1].get("balance")) == 6


def test_a_keeper_shows_the_way_before_the_successor_has_certified_it(site):
    service, sleeper = site.service(names=(*THREE, *KEEPERS)), KEEPERS[0]
    require(within(LONG, lambda: all(counts(service, name) for name in KEEPERS)), "no keepers")
    old = shutil.copy(service.identity, site.dir / "old.pem")
    service.kill(sleeper)
    require((done := service.recover()).ok, done)
    require(within(LONG, lambda: all(counts(service, name) for name in KEEPERS[1:])), "no keepers")
    service.kill(*THREE)
    service.start(sleeper)

    new, service.identity = service.identity.read_text().strip(), old
    assert within(
        LONG, lambda: new in service.call(sleeper, "/v1/succession")[1].get("certificate", "")
    )
