"""A keeper comes back by itself from whatever befell it, while banks pay."""

import pytest

from rigs.images import flip
from rigs.keepers import ALL, copy_machines, counts, heard, paying
from rigs.service import KEEPERS, LONG, empty, open_segment, require, sealed_ends, within


def is_whole(service, name):
    return service.is_current(name) and service.status(name).get("history_complete")


def check_audit(service, name):
    """The keeper's disk alone holds every payment."""
    assert service.balance() == service.paid
    assert within(LONG, lambda: is_whole(service, name)), service.status(name)
    service.stop(name)
    audit = service.offline("audit", service.data(name))
    assert audit.ok, audit
    assert audit.json["seqno"] >= service.seqno


@pytest.mark.parametrize("mishap", ["restarted", "rolled back", "emptied", "damaged"])
def test_a_keeper_returns_under_load_and_payments_can_then_rest_on_it(site, mishap):
    service = site.service(names=ALL, snapshot_every=200)
    roll_back = copy_machines(service, site.dir / "images", "keeper1")
    with paying(service) as go_on:
        go_on(300)
        service.kill("keeper1")
        if mishap == "rolled back":
            roll_back()
        elif mishap == "emptied":
            empty(service.data("keeper1"))
        elif mishap == "damaged":
            flip(open_segment(service.data("keeper1")), 20)
        go_on(500)
        service.start("keeper1")
        assert within(LONG, lambda: counts(service, "keeper1")), service.log("keeper1")
        service.kill("keeper2", "keeper3")
        go_on(300)
    check_audit(service, "keeper1")


def test_a_keeper_that_no_log_reaches_back_to_restores_from_the_others(site):
    service = site.service(names=ALL, snapshot_every=200)
    service.kill("keeper1")
    service.pay(1000)
    others = [name for name in ALL if name != "keeper1"]
    require(
        within(LONG, lambda: all(len(sealed_ends(service.data(name))) > 2 for name in others)),
        "the others sealed nothing",
    )
    service.kill(*others)
    service.start()
    service.pay(1)
    check_audit(service, "keeper1")


def test_a_keeper_is_replaced_under_load(site):
    service = site.service(names=ALL, snapshot_every=200)
    service.prepare("keeper6")
    with paying(service) as go_on:
        go_on(300)
        service.kill("keeper1")
        service.start("keeper6")
        service.operate("keeper", "add", "keeper6", "--timeout", LONG)
        service.operate("keeper", "remove", "keeper1", "--timeout", LONG)
        assert within(LONG, lambda: heard(service).get("working") == [*KEEPERS[1:], "keeper6"])
        service.kill("keeper2", "keeper3")
        go_on(300)
    check_audit(service, "keeper6")
