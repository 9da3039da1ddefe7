"""A retry whose earlier tries the ledger lacks, or has otherwise, as after a loss."""

import pytest

from rigs.bank_programs import go_back_to, image_of
from rigs.desk import Desk, code
from rigs.holds import add_payee, decide, funds, pay, payment, statuses
from rigs.iso20022 import agents_file, new_uetr, pacs008, transfer
from rigs.service import LONG, expect, known_issue, require


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10_000)


@pytest.fixture
def rows(site):
    def write(*ids, amount=100):
        lines = "".join(f"{id},bank,other,{amount},EUR\n" for id in ids)
        (path := site.dir / "day.csv").write_text("id,from,to,amount,currency\n" + lines)
        return "--file", path

    return write


def accept(service, desk):
    identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    require((done := desk.start("follow", "--once", "--accept", identity).outcome()).ok, done)


def told(done):
    return code(done), [(it["id"], it["status"]) for it in done.json["results"]]


@pytest.mark.parametrize("is_kept", [False, True], ids=["first hold lost", "first hold kept"])
def test_a_retried_hold_that_was_lost_settles_again(site, service, desk, rows, is_kept):
    first = *rows("X"), "--hold", "1h", "--rejected", (saved := site.dir / "again.json")
    require(not is_kept or desk.pay(*first).ok, "the hold")
    backup = image_of(service, site.dir / "backup")
    require(desk.pay(*first).ok, "the hold")
    require(statuses(decide(service, ["X"], False)) == ["released"], "the refusal")
    require(not desk.pay(*first).ok and desk.pay("--file", saved).ok, "the retry")
    require(statuses(decide(service, ["X~retry1"])) == ["settled"], "its confirmation")
    go_back_to(service, backup)

    desk = Desk(site, service, "new")
    if is_kept:
        assert told(desk.pay("--file", saved)) == ("already_sent", [("X", "held")])
        decide(service, ["X"], False)
    assert told(desk.pay("--file", saved)) == (None, [("X~retry1", "held")])
    assert statuses(decide(service, ["X~retry1"], was_settled=True)) == ["settled"]
    assert told(desk.pay(*first)) == (None, [("X~retry1", "settled")])
    assert funds(service) == (-100, 0)


@pytest.mark.parametrize("flags", [(), ("--atomic",)], ids=["apart", "as a group"])
def test_a_retry_keeps_the_id_that_its_return_names(service, desk, rows, flags):
    last = "X~retry2", "Y~retry1"
    for ids in last, ("X", "Y"), ("X~retry1", "Y"), last:
        assert told(desk.pay(*rows(*ids), *flags)) == (None, [(id, "settled") for id in last])
    back = payment("R", 100, to="bank", returns={"bank": "bank", "id": last[0]}) | {"from": "other"}
    assert statuses(pay(service, [back], "other")) == ["settled"]
    assert funds(service) == (-100, 0)


def test_desks_that_send_different_tries_at_once_pay_once(site, service):
    row = "pay", "--from", "bank", "--to", "other", "--amount", 1, "--currency", "EUR", "--id"
    ids = "X~retry3", "X~retry3", "X~retry1", "X"
    runs = [Desk(site, service, f"desk{at}").start(*row, id) for at, id in enumerate(ids)]
    codes = [code(run.outcome()) for run in runs]
    # An earlier try may be used up before the last has been sent.
    assert codes[:2] == [None, None] and set(codes) <= {None, "payment_rejected"}
    assert funds(service) == (-1, 0)


def test_a_retry_is_found_although_its_first_ids_are_unused_as_if_forgotten(service, desk):
    pay(service, [payment("X~retry2")])
    assert desk.start("payment", "X").outcome().json.get("id") == "X~retry2"
    assert code(desk.start("payment", "X", "--cancel").outcome()) == "already_sent"


def test_a_corrected_row_is_not_called_settled_for_another_amount(service, desk, rows):
    require(desk.pay(*rows("X", amount=1500)).ok, "the mistaken row")
    done = desk.pay(*rows("X~retry1", "Y", amount=150))
    assert told(done) == ("already_sent", [("X", "settled"), ("Y", "settled")])
    assert done.names("(line 2) were not sent") and funds(service) == (-1650, 0)


@pytest.mark.parametrize("flags", [(), ("--atomic",)], ids=["apart", "as a group"])
def test_a_return_finds_a_retried_row_whose_first_file_was_paid_first(
    site, service, desk, rows, flags
):
    backup, last = image_of(service, site.dir / "backup"), ("X~retry2", "Y~retry2")
    files = ("X", "Y"), ("X~retry1", "Y~retry1"), last
    require(statuses(pay(service, [payment("all", 10_000)])) == ["settled"], "the funds are used")
    for ids in files[:2]:
        require(code(desk.pay(*rows(*ids), *flags)) == "payment_rejected", "the rejection")
    refund = payment("refund", 200, to="bank") | {"from": "other"}
    require(statuses(pay(service, [refund], "other")) == ["settled"], "the funds are back")
    require(desk.pay(*rows(*last), *flags).ok, "the retry")
    go_back_to(service, backup)
    accept(service, desk)

    another = Desk(site, service, "another")
    assert code(another.pay(*rows(*files[0]), *flags)) == "payment_rejected"
    assert told(another.pay(*rows(*last), *flags)) == (None, [(id, "settled") for id in last])
    back = payment("R", 100, to="bank", returns={"bank": "bank", "id": last[0]}) | {"from": "other"}
    assert statuses(pay(service, [back], "other")) == ["settled"]
    assert funds(service) == (-100, 0)


@known_issue("a lost rejection is put back only from the folder that noted it")
def test_a_return_finds_a_retried_row_though_no_folder_has_its_rejection(service, desk, rows):
    for id in "X", "X~retry1":
        assert told(desk.pay(*rows(id))) == (None, [("X", "settled")])
    assert funds(service) == (-100, 0)
    back = payment("R", to="bank", returns={"bank": "bank", "id": "X~retry1"}) | {"from": "other"}
    said = statuses(pay(service, [back], "other"))
    expect(said == ["settled"], "the return to settle", said)


@pytest.mark.parametrize("kind", ["row", "group", "message"])
def test_a_rejection_that_was_paid_under_a_new_id_stays_one_after_a_loss(
    site, service, desk, rows, kind
):
    def file(at):
        if kind != "message":
            return *rows(*ids[at]), *["--atomic"] * (kind == "group")
        (path := site.dir / "day.xml").write_text(pacs008(*map(transfer, ids[at])))
        return "--file", path, "--agents", agents_file(site)

    ids = [[new_uetr(), new_uetr()], [new_uetr()]]
    backup = image_of(service, site.dir / "backup")
    require(statuses(pay(service, [payment("all", 10_000)])) == ["settled"], "the funds are used")
    require(code(desk.pay(*file(0))) == "payment_rejected", "the rejection")
    refund = payment("refund", 200, to="bank") | {"from": "other"}
    require(statuses(pay(service, [refund], "other")) == ["settled"], "the funds are back")
    require(desk.pay(*file(1)).ok, "the new id")
    go_back_to(service, backup)
    accept(service, desk)

    another = Desk(site, service, "another")
    assert code(another.pay(*file(0), "--resume")) == "payment_rejected"
    assert another.pay(*file(1), "--resume").ok and funds(service) == (-100, 0)


def test_half_of_a_group_whose_rejection_was_lost_is_not_retried(site, service, desk, rows):
    backup, ids = image_of(service, site.dir / "backup"), ("X", "Y")
    require(desk.pay(*rows(*ids, amount=6000), "--atomic").names("group_failed"), "the rejection")
    go_back_to(service, backup)
    accept(service, desk)
    retries = [f"{it}~retry1" for it in ids]
    for part, flag in (retries, "--resume"), (retries[:1], "--atomic"):
        done = desk.pay(*rows(*part), flag)
        expect(code(done) == "bad_request" and funds(service) == (0, 0), "a refusal", done)
    assert desk.pay(*rows(*retries), "--atomic").ok and funds(service) == (-200, 0)


def test_a_group_of_three_whose_ids_are_times_is_put_back_whole(site, service, desk, rows):
    backup = image_of(service, site.dir / "backup")
    ids = [f"2027-01-07T10:00:0{second}Z" for second in range(3)]
    require(desk.pay(*rows(*ids, amount=4000), "--atomic").names("group_failed"), "the rejection")
    go_back_to(service, backup)
    accept(service, desk)
    done = desk.pay(*rows(f"{ids[0]}~retry1"), "--resume")
    expect(code(done) == "bad_request" and funds(service) == (0, 0), "a refusal", done)


def test_another_payment_under_a_stand_ins_id_is_not_called_settled(service, desk, rows):
    require(desk.pay(*rows("X~retry1")).ok, "the retry")
    done = desk.pay(*rows("X", amount=77))
    expect(told(done) == ("payment_rejected", [("X", "refused")]), "id_conflict", done)
    assert told(desk.pay(*rows("X"))) == (None, [("X~retry1", "settled")])
