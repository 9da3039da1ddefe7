"""A row that a run gave as rejected stays so after a loss, even if that run was cut short."""

import signal

import pytest

from rigs.bank_programs import go_back_to, image_of
from rigs.desk import REQUEST, code
from rigs.holds import add_payee, funds, pay, payment, statuses
from rigs.service import LONG, expect, require


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"], snapshot_every=200_000), limit=1000)


def to_other(amount):
    return "--from", "bank", "--to", "other", "--amount", amount, "--currency", "EUR"


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_a_listed_rejection_that_is_paid_under_a_new_id_is_paid_once(
    site, service, desk, is_cut_short
):
    others = "".join(f"r{at},A,B,1,EUR\n" for at in range(REQUEST))
    (day := site.dir / "day.csv").write_text(
        "id,from,to,amount,currency\nX,bank,other,100,EUR\n" + others
    )
    backup = image_of(service, site.dir / "backup")
    require(statuses(pay(service, [payment("all", 1000)])) == ["settled"], "the funds are used")
    if is_cut_short:
        trap = desk.trapped("--file", day, "--timeout", 20, at=2, pauses=True)
        require(trap.is_sprung, "there was no second request")
        service.kill()
        trap.run.process.send_signal(signal.SIGCONT)
        done = trap.run.outcome()
        require(code(done) == "outcome_unknown", done)
    else:
        done = desk.pay("--file", day)
    said = [it["status"] for it in done.json["results"] if it["id"] == "X"]
    expect(said == ["rejected"], "the rejection to be listed", said)
    go_back_to(service, backup)
    identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    require(
        (accepted := desk.start("follow", "--once", "--accept", identity).outcome()).ok, accepted
    )

    require((paid := desk.pay(*to_other(100), "--id", "Y")).ok, paid)
    require(code(resumed := desk.pay("--file", day, "--resume")) != "outcome_unknown", resumed)
    expect(funds(service) == (-100, 0), "100 to be paid once", (funds(service), str(done)))


@pytest.mark.parametrize("name", [(), ("--id", "X")], ids=["a new id", "a given one"])
def test_a_rejection_that_cannot_be_noted_is_given_as_unknown(site, desk, name):
    require(code(desk.pay(*to_other(2000))) == "payment_rejected", "a first rejection")
    (notes := next(desk.dir.glob("*.rejected-*"))).unlink()
    notes.symlink_to(site.dir / "unmounted" / "notes")
    words = *to_other(2000), "--rejected", (saved := site.dir / "rejected.csv")
    done = desk.pay(*words, *name)
    expect((code(done), done.json["results"]) == ("outcome_unknown", []), "no result", done)
    assert "other" not in saved.read_text()
    notes.unlink()
    id = done.json["error"]["id"]
    assert code(desk.pay(*words, "--id", id)) == "payment_rejected"
    assert f'"id":"{id}"' in notes.read_text() and "other" in saved.read_text()


@pytest.mark.parametrize("flags", [(), ("--bank", "bank"), ("--cancel",)], ids=str)
def test_a_rejection_that_a_look_up_has_shown_stays_one(site, service, desk, flags):
    backup = image_of(service, site.dir / "backup")
    service.operate("change-accounts", "bank", "--freeze")
    require(statuses(pay(service, [payment("X", 100)])) == ["account_frozen"], "the rejection")
    require((shown := desk.start("payment", "X", *flags).outcome()).ok, shown)
    go_back_to(service, backup)
    identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    require((done := desk.start("follow", "--once", "--accept", identity).outcome()).ok, done)
    for id in "X", "Y":
        desk.pay(*to_other(100), "--id", id)
    expect(funds(service) == (-100, 0), "100 to be paid once", funds(service))


def test_a_rerun_that_is_cut_short_lists_no_rejection_that_was_retried(site, service, desk):
    others = "".join(f"r{at},A,B,1,EUR\n" for at in range(REQUEST))
    (day := site.dir / "day.csv").write_text(
        "id,from,to,amount,currency\nX,bank,other,5000,EUR\n" + others
    )
    require(code(desk.pay(*to_other(5000), "--id", "X")) == "payment_rejected", "the rejection")
    require(desk.pay(*to_other(100), "--id", "X~retry1").ok, "its retry")
    trap = desk.trapped("--file", day, "--timeout", 20, at=2, pauses=True)
    require(trap.is_sprung, "there was no second request")
    service.kill()
    trap.run.process.send_signal(signal.SIGCONT)
    done = trap.run.outcome()
    require(code(done) == "outcome_unknown" and done.json["results"], code(done))
    said = [it["status"] for it in done.json["results"] if it["line"] == 2]
    expect(said in ([], ["settled"]), "its last try, or nothing", said)
