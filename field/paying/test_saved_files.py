"""What a failed run saves and advises can be followed without harm."""

import unicodedata

import pytest

from rigs.desk import HEADER, Desk, a_week_later, advice, code, expect_paid
from rigs.payment_files import have_rejected
from rigs.reads import lose_segment_of, pay_until_saved, payment, post
from rigs.service import LONG, release, require, within
from rigs.storm import saved_references
from rigs.upgrading import upgrade


@pytest.fixture
def service(site):
    return site.service(names=["replica1"])


def test_the_advice_after_an_outage_leaves_no_wages_unpaid(service, desk, file):
    require(desk.pay(*file("ab")).ok, "March")
    service.stop()
    april = desk.pay(*file("abc"), "--timeout", 1)
    service.start()
    assert code(desk.pay(*file("abc"), *advice(april.text))) == "already_sent"
    expect_paid(service, 2)


@pytest.mark.parametrize("ids", ["ab", ["", ""]], ids=["ids", "no ids"])
def test_a_part_of_a_rejected_group_is_neither_saved_nor_paid(site, service, desk, ids):
    legs, saved, half = (site.dir / f"{it}.csv" for it in ("legs", "saved", "half"))
    legs.write_text(f"id,{HEADER}\n{ids[0]},A,X,1,EUR,a\n{ids[1]},A,B,1,EUR,b\n")
    words = "--file", legs, "--atomic", "--rejected", saved
    require(code(desk.pay(*words)) == "payment_rejected", "the rejection")
    header, first, second = saved.read_text().splitlines(True)
    legs.write_text(legs.read_text().replace(",X,", ",B,"))
    assert not desk.pay(*words).ok and saved_references(saved) == []
    half.write_text(header + second)
    assert code(desk.pay("--file", half, "--atomic")) == "bad_request"
    expect_paid(service, 0)
    saved.write_text(header + first.replace(",X,", ",B,") + second)
    assert desk.pay("--file", saved, "--atomic").ok
    expect_paid(service, 2)


def test_no_other_row_makes_up_for_one_that_a_rejected_group_lacks(site, service, desk):
    def send(*ids, to="B"):
        legs = site.dir / "legs.csv"
        legs.write_text(f"id,{HEADER}\n" + "".join(f"{it},A,{to},1,EUR,\n" for it in ids))
        return desk.pay("--file", legs, "--atomic")

    for group in "pq", "rs":
        require(code(send(*group, to="X")) == "payment_rejected", "the rejection")
    for others in ["r~retry1"], ["new"], ["r~retry1", "s~retry1"]:
        assert code(send("p~retry1", *others)) == "bad_request"
    expect_paid(service, 0)
    assert send(*(f"{it}~retry1" for it in "prqs"), "new").ok
    expect_paid(service, 5)


def test_an_old_rejected_row_whose_retry_is_unread_is_not_saved(site, file):
    words = *file(["rent"]), "--rejected", (saved := site.dir / "again.csv")
    with release("0.4.0"):
        service = site.service(names=["replica1"])
        desk, cards = Desk(site, service), [payment("A", "B")] * 1000
        have_rejected(service, desk, *words)
        for _ in range(2):
            post(service, cards)
        require(desk.pay("--file", saved).ok, "the retry")
        ends = [post(service, cards) for _ in range(5)]
    upgrade(service)
    with a_week_later(service):
        pay_until_saved(service, ends[2])
        desk.keep_current()
        service.stop()
        lose_segment_of(service, ends[0])
        service.start()
        assert code(desk.pay(*words, "--resume")) == "history_unread"
        assert saved_references(saved) == []


def test_a_batch_is_known_however_its_letters_are_composed(service, desk, file):
    def apart(text):
        return unicodedata.normalize("NFD", text)

    mixed = "Jörg " + apart("Jäger")
    paid = ["Müller", apart("Möller"), "Jörg Jäger", mixed]
    require(desk.pay(*file(paid), "--batch", "March").ok, "the batch")
    for rows in [apart("Müller")], ["Möller"], paid:
        done = desk.pay(*file(rows))
        assert (code(done), done.json["sent_before"]) == ("already_sent", len(rows))
    expect_paid(service, len(paid))


def test_a_file_behind_a_link_is_the_one_that_is_replaced(site, desk, file):
    (site.dir / "shared").mkdir()
    for flag, words in (
        ("--rejected", ("pay", *file(["today", "today typo"]), "--resume")),
        ("--csv", ("statement", "B")),
        ("--camt053", ("statement", "B")),
    ):
        behind, link = site.dir / "shared" / flag[2:], site.dir / flag[2:]
        link.symlink_to(f"shared/{behind.name}")
        # At first the link leads to no file.
        for _ in range(2):
            desk.start(*words, flag, link).outcome()
            assert link.is_symlink() and "today" in behind.read_text()
            behind.write_text("last week")
    (circle := site.dir / "circle").symlink_to("circle")
    assert desk.pay(*file("a"), "--rejected", circle).names("cannot write")


def test_a_batch_with_mixed_letters_is_known_however_they_are_composed_later(service, desk, file):
    require(
        desk.pay(*file(["J\u00f6rg Ja\u0308ger", "5 \u212a \u212b"]), "--batch", "March").ok,
        "March",
    )
    for saved in (
        "J\u00f6rg J\u00e4ger",
        "Jo\u0308rg Ja\u0308ger",
        "Jo\u0308rg J\u00e4ger",
        "5 K \u00c5",
    ):
        assert code(desk.pay(*file([saved]))) == "already_sent"
    expect_paid(service, 2)


def test_the_index_of_0_4_0_hides_no_row_with_mixed_letters(site, file):
    with release("0.4.0"):
        service = site.service(names=["replica1"], snapshot_every=20_000)
        desk = Desk(site, service)
        require(desk.pay(*file(["J\u00f6rg Ja\u0308ger", "rent"])).ok, "March")
        # A file of the index covers 131,072 transactions.
        for _ in range(21):
            post(service, [payment("A", "X")] * 8000)
        index = service.data("replica1") / "index"
        require(within(LONG, lambda: any(index.glob("*/*.accounts"))), "no index")
    upgrade(service, untouched=["index"])
    require(
        within(LONG, lambda: service.ask("/v1/payments/lookup", {"ids": ["X"]})[0] == 200), "ids"
    )
    for saved in "J\u00f6rg J\u00e4ger", "rent":
        assert code(desk.pay(*file([saved]))) == "already_sent"
    expect_paid(service, 2)
