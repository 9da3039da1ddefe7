"""Reads that are still answered wrongly, or not at all."""

from rigs.mirrors import await_mirror, await_saved, shown
from rigs.operators import take_images
from rigs.outages import WATCH, leader_first
from rigs.service import LONG, expect, known_issue, require, within


@known_issue("a replica that is not open gives its status to a key revoked while it was down")
def test_a_closed_replica_refuses_a_key_that_was_revoked_while_it_was_down(site):
    service = site.service()
    service.operate("key", "add", "--auditor", service.new_key("former"))
    service.pay(1)
    require(service.opens(LONG), "the replicas are not level")
    service.kill("replica1")
    service.pay(1)
    service.operate("key", "revoke", service.office / "former.pem")
    service.kill()
    service.start("replica1")

    require(within(LONG, lambda: service.status("replica1").get("epoch") is not None), "no start")
    status, reply = service.call("replica1", "/v1/status", caller="former")
    expect(status != 200, "a refusal", reply)


@known_issue("a replica that is cut off gives its status to a key that was revoked meanwhile")
def test_a_replica_that_is_cut_off_refuses_a_key_that_was_revoked_meanwhile(isolated_site):
    service = isolated_site.service()
    service.operate("key", "add", "--auditor", key := service.new_key("former"))
    service.pay(1)
    require(service.opens(LONG), "the replicas are not level")
    *others, away = leader_first(service)
    isolated_site.network.cut(service.ports_of(away), service.ports_of(*others))
    url = f"https://127.0.0.1:{service.ports[others[0]]}"
    service.operate("key", "revoke", key, "--url", url, "--timeout", LONG)
    status, reply = service.call(away, "/v1/status", caller="former")
    expect(status != 200, "a refusal", reply)


def test_a_mirror_that_starts_from_a_lost_snapshot_comes_back(site):
    service = site.service(names=["replica1", "mirror1"])
    behind = "replica1", *service.keepers
    service.stop(*behind)
    put_back = take_images(service, *behind)
    service.start(*behind)
    service.pay(1500)
    await_saved(service, 0)
    service.stop()
    put_back()
    service.start("mirror1")
    require(within(LONG, lambda: service.status("mirror1").get("commit")), "it did not resume")
    service.start(*behind)
    service.paid = 0
    service.pay(1)
    is_back = within(WATCH, lambda: shown(service) is not None)
    assert shown(service) in (None, 1)
    service.stop("mirror1")
    service.start("mirror1")
    await_mirror(service)
    expect(is_back, "an answer without a restart", "none")
