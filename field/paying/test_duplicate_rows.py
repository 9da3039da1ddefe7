"""A row that was refused for its id does not take a lost payment's place."""

import time

import pytest

from rigs.bank_programs import PAY, Desk, go_back_to, image_of
from rigs.desk import HEADER, expect_paid
from rigs.service import expect, require


@pytest.fixture
def service(site):
    return site.service(names=["replica1"])


def said(desk, rows, *flags):
    """Each row's reason, or else its status."""
    lines = (f"{name},A,B,{amount},EUR,rent\n" for name, amount in rows.items())
    (path := desk.dir / "rows.csv").write_text(f"id,{HEADER}\n" + "".join(lines))
    results = desk.run("pay", "--file", path, *flags).json["results"]
    return [it.get("reason", it["status"]) for it in results]


@pytest.mark.parametrize("kind", ["name", "retry", "UUIDv7"])
def test_a_duplicate_stays_refused_at_every_desk(site, service, kind):
    now = f"{time.time_ns() // 10**6:012x}"
    name = {"name": "May", "retry": "May~retry1"}.get(kind)
    name = name or f"{now[:8]}-{now[8:]}-7000-8000-000000000000"
    desk, other = (Desk(service, site.dir / it) for it in ("desk", "other"))
    backup = image_of(service, site.dir / "backup")
    require(said(desk, {name: 1}) + said(desk, {name: 9}) == ["settled", "id_conflict"], "one")
    go_back_to(service, backup)
    for each in desk, other:
        each.accept(service)
    again = said(other, {name: 9, "June": 20})
    expect(again == ["id_conflict", "settled"], "only the new row to settle", again)
    again = said(desk, {name: 9, "July": 300}, "--atomic")
    expect(again == ["id_conflict", "group_failed"], "its group to fail", again)
    assert said(desk, {name: 1}) == ["settled"]
    expect_paid(service, 21)


def test_a_payment_that_was_refused_for_its_terms_alone_can_be_sent_again(site, service):
    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    words = *PAY, "--id", "May", "--not-after", "2998-01-01"
    require(desk.run(*words[:-1], "2999-01-01").ok, "no payment")
    require(desk.run(*words).names("id_conflict"), "no conflict")
    go_back_to(service, backup)
    desk.accept(service)
    expect((done := desk.run(*words)).ok, "the lost payment to settle", done)


def test_a_duplicate_that_has_settled_elsewhere_is_told_as_settled(site, service):
    desk, other = (Desk(service, site.dir / it) for it in ("desk", "other"))
    backup = image_of(service, site.dir / "backup")
    require(said(desk, {"May": 1}) + said(desk, {"May": 9}) == ["settled", "id_conflict"], "one")
    go_back_to(service, backup)
    other.accept(service)
    require(said(other, {"May": 9}) == ["settled"], "only the first desk has the note")
    desk.accept(service)
    expect((again := said(desk, {"May": 9})) == ["settled"], "what the ledger has", again)
