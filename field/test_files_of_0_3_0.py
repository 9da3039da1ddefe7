"""A file that 0.3.0 sent comes back after more than five days, perhaps with its padding trimmed."""

import json

import pytest
from desk import REQUEST, Desk, a_week_later, advice, code, invoices, payment_file
from rig import expect, release, require
from test_history_reads import pay_until_saved, payment, post


def padded(path, references, first=0):
    row = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    references = [*references[:first], *(f"{it}  " for it in references[first:])]
    path.write_text(json.dumps([row | {"reference": it} for it in references]))
    return "--file", path


def trimmed(site, references):
    return "--file", payment_file(site.dir / "trimmed.csv", references)


def test_a_whole_file_is_refused_and_its_like_is_paid(site):
    short, long = ["rent"], invoices(REQUEST + 1)
    with release("0.3.0"):
        service = site.service(names=["replica1"], snapshot_every=200_000)
        desk = Desk(site, service)
        for rows in (short, long):
            require(desk.pay(*padded(site.dir / "day.json", rows)).ok, "the first run")
    with a_week_later(service):
        before = service.balance()
        for rows in (short, long):
            done = desk.pay(*trimmed(site, rows))
            expect(code(done) == "already_sent", "the same file to be refused", done.text[:500])
            shown = desk.pay(*trimmed(site, rows), *advice(done.text))
            expect(shown.ok and len(shown.json["results"]) == len(rows), "its results", rows[0])
        expect(service.balance() == before, "nothing to move", service.balance() - before)
        for rows in ([*short, "fee"], long[:REQUEST]):
            expect(desk.pay(*trimmed(site, rows)).ok, "another file to be paid", rows[-1])


@pytest.mark.parametrize("first_padded", [0, REQUEST], ids=["sent", "unsent"])
def test_a_file_that_was_cut_short_is_finished_by_its_number(site, first_padded):
    rows = invoices(REQUEST + 1)
    with release("0.3.0"):
        service = site.service(names=["replica1"], snapshot_every=200_000)
        desk = Desk(site, service)
        desk.cut_short(*padded(site.dir / "day.json", rows, first_padded), at=2)
    with a_week_later(service):
        before, done = service.balance(), desk.pay(*trimmed(site, rows))
        expect(code(done) == "already_sent", "a refusal", done.text[:500])
        expect(done.names("It may be another file's"), "a warning", done.text[:500])
        expect(desk.pay(*trimmed(site, rows), *advice(done.text)).ok, "the advice to work", "no")
        expect(code(desk.pay(*trimmed(site, rows))) == "already_sent", "a refusal", "none")
        expect(service.balance() == before + 1, "the last row", service.balance() - before)


@pytest.mark.parametrize("is_cut", [False, True], ids=["whole", "cut_short"])
def test_a_file_on_a_named_channel_is_known(site, is_cut):
    words = (*trimmed(site, invoices(REQUEST + 1)), "--channel", "desk")
    with release("0.3.0"):
        service = site.service(names=["replica1"], snapshot_every=200_000)
        desk = Desk(site, service)
        require(desk.cut_short(*words, at=2) if is_cut else desk.pay(*words).ok, "the first run")
    with a_week_later(service):
        before, done = service.balance(), desk.pay(*words)
        expect(code(done) == "already_sent", "a refusal", done.text[:500])
        expect(desk.pay(*words, *advice(done.text)).ok, "the advice to work", "a refusal")
        expect(service.balance() == before + is_cut, "what was left", service.balance() - before)


@pytest.mark.parametrize("is_in_hole", [True, False])
def test_a_lost_segment_that_may_hold_it_stops_a_file(site, is_in_hole):
    with release("0.3.0"):
        service = site.service(names=["replica1"])
        desk, cards = Desk(site, service), [payment("A", "B")] * 1000
        post(service, cards)
        require(desk.pay(*padded(site.dir / "day.json", ["rent"])).ok, "the first run")
        ends = [post(service, cards) for _ in range(5)]
    with a_week_later(service):
        lost = ends[0 if is_in_hole else 1]
        pay_until_saved(service, ends[2])
        service.stop()
        next(service.data("replica1").glob(f"ledger/*-{lost:020}-*")).unlink()
        service.start()
        codes = [code(desk.pay(*trimmed(site, [it]))) for it in ("rent", "new")]
    due = ["history_unread"] * 2 if is_in_hole else ["already_sent", None]
    expect(codes == due, due, codes)
