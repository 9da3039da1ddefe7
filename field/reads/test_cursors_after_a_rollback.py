"""A cursor shows a rollback of every disk, which no recovery records."""

import pytest

from rigs.bank_programs import go_back_to, image_of, images_for_a_rollback, roll_back
from rigs.clocks import clocks_off_by
from rigs.service import LONG, expect, known_issue, require


def page(service, cursor=None):
    query = f"cursor={cursor}" if cursor else "limit=10000"
    return service.ask(f"/v1/transactions?{query}", seconds=LONG)


def rolled_back(site, service, clocks="+0", read=page):
    """Gives a cursor from before the images were made, and one from what they lack."""
    service.pay(10)
    shared = read(service)[1]["cursor"]
    require(service.opens(LONG), "the replicas are not level")
    images = images_for_a_rollback(service, site.dir / "images")
    service.pay(100, "lost")
    lost = read(service)[1]["cursor"]
    with clocks_off_by(clocks):
        roll_back(service, images)
    return shared, lost


def test_a_cursor_of_a_history_that_was_rolled_back_is_refused(site):
    service = site.service()
    shared, lost = rolled_back(site, service)
    for count in 50, 100:
        service.pay(count, "new")
        status, reply = page(service, lost)
        assert (status, reply.get("error", {}).get("code")) == (409, "history_diverged")
    assert len(page(service, shared)[1]["transactions"]) == 150


def expect_told_in_time(service, cursor, kept):
    error = page(service, cursor)[1].get("error", {})
    is_early_enough = error.get("code") == "history_lost" and error["after"] <= kept
    is_told = is_early_enough or error.get("code") == "history_diverged"
    expect(is_told, f"`history_diverged`, or a loss after seqno {kept}", error)


BEHIND = known_issue("only its time shows a cursor a rollback that lies before an accepted loss")


@pytest.mark.parametrize(
    ("is_lossless", "clocks"),
    [(True, "+0"), (True, "-1d"), (False, "+0"), pytest.param(False, "-1d", marks=BEHIND)],
)
def test_a_recovery_does_not_hide_an_earlier_rollback_from_a_cursor(site, is_lossless, clocks):
    service = site.service()
    shared, lost = rolled_back(site, service, clocks)
    kept = service.seqno - 100
    with clocks_off_by(clocks):
        service.pay(50, "new")
        if is_lossless:
            require(service.opens(LONG), "the replicas are not level")
            require((recovery := service.recover()).ok, recovery)
        else:
            go_back_to(service, image_of(service, site.dir / "backup"))
    require(len(page(service, shared)[1]["transactions"]) == 50, "no page from before it")
    expect_told_in_time(service, lost, kept)


def search(service, cursor=None):
    sought = {"payments": [], "references": ["lost", "new"], "cursor": cursor}
    return service.ask("/v1/payments/search", sought, seconds=LONG)


def test_nor_does_a_search_go_on_across_a_rollback(site):
    service = site.service()
    shared, lost = rolled_back(site, service, read=search)

    def expect_refusal():
        status, reply = search(service, lost)
        assert (status, reply.get("error", {}).get("code")) == (409, "history_diverged")

    service.pay(50, "new")
    backup = image_of(service, site.dir / "backup")
    service.pay(100, "new")
    expect_refusal()
    assert len(search(service, shared)[1]["transactions"]) == 150
    go_back_to(service, backup)
    expect_refusal()
    assert len(search(service, shared)[1]["transactions"]) == 50
