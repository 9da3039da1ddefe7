"""Holds, groups and returns, as a clerk makes them with `kedge pay` and `kedge decide`."""

import base64

import pytest

from rigs.desk import REQUEST, code, invoices, payment_file
from rigs.holds import add_payee, funds, statuses
from rigs.service import LONG, kedge

ROW = ("--from", "bank", "--to", "other", "--amount", 7, "--currency", "EUR")
BACK = ("--from", "other", "--to", "bank", "--amount", 5, "--currency", "EUR")


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=100)


@pytest.fixture
def payer(service):
    return lambda *words: service.as_bank(*words, "--timeout", LONG)


@pytest.fixture
def payee(service):
    key = "--cert", service.office / "other.pem", "--key", service.office / "other.key"
    return lambda *words: kedge(*words, *key, "--dir", service.office, "--timeout", LONG)


def told(done):
    return done.ok, statuses(done.json["results"])


def rows(path, **amounts):
    lines = (f"{id},bank,other,{amount},EUR\n" for id, amount in amounts.items())
    path.write_text("id,from,to,amount,currency\n" + "".join(lines))
    return "--file", path


def test_a_hold_is_confirmed_and_then_returned_once(site, service, payer, payee):
    (message := site.dir / "message").write_bytes(bytes(range(256)) * 32)
    words = "pay", *ROW, "--id", "a", "--hold", "1h", "--attachment", message
    assert told(payer(*words)) == (True, ["held"])
    assert payer("balance", "bank").json["held"] == 7
    assert code(payer("payment", "a", "--cancel")) == "already_sent"
    assert told(payer("decide", "--bank", "bank", "a", "--refuse")) == (False, ["not_decider"])
    (held,) = payee("transactions", "--kinds", "holds").json["transactions"]
    assert base64.b64decode(held["attachment"]) == message.read_bytes()

    assert told(payee("decide", "--bank", "bank", "a", "--confirm")) == (True, ["settled"])
    assert told(payee("decide", "--bank", "bank", "a", "--refuse")) == (False, ["settled"])
    assert told(payer(*words)) == (True, ["settled"])
    assert payee("payment", "a", "--bank", "bank").json["status"] == "settled"
    assert told(payee("pay", *BACK, "--returns", "bank", "a")) == (True, ["settled"])
    assert told(payee("pay", *BACK, "--returns", "bank", "a")) == (False, ["already_returned"])
    assert told(payer("pay", *ROW, "--not-after", "2020-01-01")) == (False, ["too_late"])
    assert [it["amount"] for it in payer("statement", "bank").json["movements"]] == [-7, 5]


def test_a_refused_row_is_saved_and_held_again_once(site, service, payer, payee):
    day, saved = rows(site.dir / "day.csv", a=1, b=10), site.dir / "again.csv"
    assert told(payer("pay", *day, "--hold", "1h")) == (True, ["held", "held"])
    (verdicts := site.dir / "verdicts.csv").write_text("bank,id,confirm\nbank,a,yes\nbank,b,no\n")
    assert told(payee("decide", "--file", verdicts)) == (True, ["settled", "released"])
    rerun = payer("pay", *day, "--hold", "1h", "--rejected", saved)
    assert told(rerun) == (False, ["settled", "released"])
    for _ in range(2):
        assert told(payer("pay", "--file", saved)) == (True, ["held"])
    assert funds(service) == (-1, 10)


def test_an_atomic_file_is_never_paid_in_part(site, service, payer):
    day, saved = rows(site.dir / "day.csv", a=60, b=50), site.dir / "again.csv"
    done = payer("pay", *day, "--atomic", "--rejected", saved)
    assert sorted(statuses(done.json["results"])) == ["group_failed", "insufficient_funds"]
    assert payer("payment", "a", "--cancel").ok
    assert code(payer("pay", "--file", saved)) == "bad_request"
    assert told(payer("pay", "--file", saved, "--atomic")) == (False, ["cancelled", "group_failed"])
    assert funds(service) == (0, 0)
    for _ in range(2):
        done = payer("pay", *rows(site.dir / "less.csv", c=60, d=40), "--atomic")
        assert told(done) == (True, ["settled", "settled"])
    assert funds(service) == (-100, 0)

    long = payment_file(saved, invoices(REQUEST + 1))
    assert code(payer("pay", "--file", long, "--atomic")) == "too_large"
    assert payer("pay", "--file", payment_file(saved, "a")).ok
    rest = payer("pay", "--file", payment_file(saved, "ab"), "--atomic", "--resume")
    assert (code(rest), service.balance()) == ("already_sent", 1)


def test_flags_replace_the_terms_that_were_saved_with_a_rejected_row(site, payer, payee):
    day, saved = rows(site.dir / "day.csv", a=1), site.dir / "again.json"
    first = "--hold", "1ms", "--decider", "nobody", "--not-after", "2020-01-01"
    assert told(payer("pay", *day, *first, "--rejected", saved)) == (False, ["too_late"])
    second = "--hold", "1h", "--decider", "bank", "--not-after", "9999-01-01"
    assert told(payer("pay", "--file", saved, *second)) == (True, ["held"])
    confirm = "decide", "--bank", "bank", "a~retry1", "--confirm"
    assert told(payee(*confirm)) == (False, ["not_decider"])
    assert told(payer(*confirm)) == (True, ["settled"])


def test_a_payee_finds_the_retry_of_a_long_id_by_the_name_that_it_sees(payer, payee):
    assert not payer("pay", *ROW, "--id", "x" * 64, "--not-after", "2020-01-01").ok
    assert payer("pay", *ROW, "--id", "x" * 64 + "~retry1", "--hold", "1h").ok
    (held,) = payee("transactions", "--kinds", "holds").json["transactions"]
    assert payee("payment", held["id"], "--bank", "bank").json == held
