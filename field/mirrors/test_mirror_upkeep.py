"""A mirror serves on, and comes back."""

import re

import pytest

from rigs.service import LONG, THREE, empty, expect, require, within


def shown(service):
    return service.call("mirror1", "/v1/accounts/B")[1].get("balance")


def has_snapshot(status):
    return (status.get("snapshot_seqno") or 0) > 2000


def test_an_emptied_mirror_finds_a_service_that_has_moved(site):
    service = site.service(names=[*THREE, "mirror1"])
    service.pay(1500)
    spares = ["spare1", "spare2", "spare3"]
    service.prepare(*spares)
    service.start(*spares)
    require(service.recover("--onto", ",".join(spares)).ok, "no recovery")
    service.kill(*THREE)
    service.pay(1500)
    require(within(LONG, lambda: shown(service) == service.paid), "the mirror did not follow")
    service.stop("mirror1")
    empty(service.data("mirror1"))
    service.start("mirror1")
    is_back = within(LONG, lambda: shown(service) == service.paid)
    expect(is_back, "the mirror to come back", service.status("mirror1"))


def killed_after_a_move(site):
    """Gives the service, and the replicas that took the place of all those in its snapshots."""
    service, new = site.service(names=[*THREE, "mirror1"]), ["replica4", "replica5", "replica6"]
    service.pay(2500)
    require(within(LONG, lambda: has_snapshot(service.status("mirror1"))), "no snapshot")
    require(
        within(LONG, lambda: any(service.data("mirror1").glob("snapshots/*.snapshot"))), "unsaved"
    )
    service.prepare(*new)
    service.start(*new)
    for old, name in zip(THREE, new, strict=True):
        service.operate("replica", "replace", old, name, "--timeout", LONG)
    service.kill(*THREE)
    service.pay(1)
    require(within(LONG, lambda: shown(service) == service.paid), "the mirror did not follow")
    known = service.data("mirror1") / "known"
    require(within(LONG, lambda: b"replica6" in known.read_bytes()), "nothing was noted")
    service.kill("mirror1", *new)
    return service, new


@pytest.mark.parametrize("early", [0, 1])
def test_a_mirror_outwaits_replicas_that_its_snapshot_lacks(site, early):
    """One that starts early stays closed, and introduces it to the replicas of the snapshot."""
    service, new = killed_after_a_move(site)
    for name in new[:early]:
        service.start(name)
        require(within(LONG, lambda name=name: service.status(name).get("commit")), name)
    service.start("mirror1")
    gave_up = re.compile("is not current|no peer supplies")
    require(within(LONG, lambda: gave_up.search(service.log("mirror1"))), service.log("mirror1"))
    service.start(*new[early:])
    service.pay(1)
    is_back = within(LONG, lambda: shown(service) == service.paid)
    expect(is_back, "the mirror to come back", service.status("mirror1"))


def test_a_mirror_that_starts_first_finds_replicas_that_its_snapshot_lacks(site):
    service, new = killed_after_a_move(site)
    service.start("mirror1")
    require(within(LONG, lambda: service.status("mirror1").get("commit")), "it did not resume")
    service.start(*new)
    service.pay(1)
    is_back = within(LONG, lambda: shown(service) == service.paid)
    expect(is_back, "the mirror to come back", service.status("mirror1"))


def test_the_longest_query_gets_a_replicas_answer_from_a_mirror(site):
    service = site.service(names=[*THREE, "mirror1"])
    service.pay(10)
    long = "x" * 15_000
    for path in [f"transactions?reference={long}", f"accounts/{long}?as_of=3"]:
        due = service.ask(f"/v1/{path}", seconds=LONG)[0]

        def answered(path=path, due=due):
            return service.call("mirror1", f"/v1/{path}")[0] == due

        expect(within(LONG, answered), f"a replica's {due}", service.log("mirror1")[-300:])
