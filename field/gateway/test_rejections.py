"""A transfer that a gateway has rejected never settles."""

import pytest

from rigs.bank_programs import Desk, go_back_to, image_of
from rigs.clocks import clocks_off_by, stamp
from rigs.holds import add_payee, answer, decide, funds, pay, payment, statuses
from rigs.iso20022 import (
    AGENTS,
    BANK,
    OTHER,
    OTHER_HELD,
    Gateway,
    agents,
    agents_file,
    new_uetr,
    pacs008,
    pacs028,
    transfer,
)
from rigs.service import EXEMPT, LONG, require

NEW = "NEWBFRPP"


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10**6)


def test_one_to_an_unknown_agent_stays_rejected_once_that_is_listed(site, service):
    uetrs = [new_uetr() for _ in range(100)]
    message = pacs008(*(transfer(it, payee=NEW) for it in uetrs))
    stale = Gateway(site, service, "bank")
    mended = Gateway(site, service, "bank", agents=f"{AGENTS}{NEW},other,other,EUR,\n")
    assert stale.send(message) == stale.send(message) == ["RJCT RC01"] * 100
    assert mended.send(message) == ["RJCT DS02"] * 100
    assert mended.send(pacs028(uetrs[0])) == ["RJCT DS02"]
    assert mended.send(pacs008(transfer(new_uetr(), payee=NEW))) == ["ACSC"]
    assert funds(service) == (-100, 0)


def test_one_that_was_early_or_large_stays_rejected_when_it_no_longer_is(site):
    # An order by the gateway's fast clock would be refused.
    service = add_payee(site.service(names=["replica1"], **EXEMPT), limit=10**6)
    day = f"<IntrBkSttlmDt>{stamp(3 * 86400)[:10]}</IntrBkSttlmDt>"
    early, large = transfer(new_uetr()).replace("<ChrgBr>", day + "<ChrgBr>"), transfer(new_uetr())
    large = large.replace("A shop", "A shop" + "x" * (65536 - len(pacs008(large).encode())))
    said = Gateway(site, service, "bank").send(pacs008(early, large, id="m10"))
    assert said == ["RJCT DT01", "RJCT FF01"]
    with clocks_off_by("+3d"):
        later = Gateway(site, service, "bank")
    assert later.send(pacs008(early, large)) == ["RJCT DS02"] * 2
    assert funds(service) == (0, 0)


def test_a_file_of_agents_that_is_cut_off_in_a_hold_is_refused(site, service):
    (file := site.dir / "message.xml").write_text(pacs008(transfer(new_uetr())))
    for rest in "", "500m":
        cut = agents_file(site, AGENTS.removesuffix("1h\n") + rest)
        done = service.as_bank("pay", "--file", file, "--agents", cut, "--timeout", LONG)
        assert not done.ok and done.names("cut short")


@pytest.mark.parametrize(
    ("before", "fault", "code"),
    [
        ("</GrpHdr>", "<IntrBkSttlmDt>2025-01-31T00:00:00</IntrBkSttlmDt>", "DT01"),
        (
            "</FIToFICstmrCdtTrf>",
            f"<SplmtryData><Envlp>{'x' * 65600}</Envlp></SplmtryData>",
            "FF01",
        ),
    ],
    ids=["a date", "shared data"],
)
def test_a_fault_in_its_message_changes_no_transfers_answer(site, service, before, fault, code):
    gateway = Gateway(site, service, "bank")
    rejected, settled = (pacs008(transfer(new_uetr())) for _ in range(2))
    assert gateway.send(rejected.replace(before, fault + before)) == [f"RJCT {code}"]
    assert gateway.send(rejected) == ["RJCT DS02"]
    assert (
        gateway.send(settled) == gateway.send(settled.replace(before, fault + before)) == ["ACSC"]
    )
    assert funds(service) == (-100, 0)


@pytest.mark.parametrize("is_accepted", [False, True], ids=["at its folder", "at any"])
def test_one_stays_rejected_after_a_loss(site, service, is_accepted):
    """A gateway in the operator's folder needs no `--accept`."""
    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    stale = Gateway(site, service, "bank", *(["--identity", desk.identity] * is_accepted))
    due = pacs008(transfer(new_uetr()))
    require(stale.send(due) == ["ACSC"], "the payment")
    require(statuses(pay(service, [payment("rest", 10**6 - 100)])) == ["settled"], "all funds")
    message = pacs008(transfer(new_uetr(), payee=NEW), transfer(new_uetr()))
    require(stale.send(message) == ["RJCT RC01", "RJCT AM04"], "the rejections")
    stale.kill()
    go_back_to(service, backup)
    if is_accepted:
        desk.accept(service)
    mended = Gateway(site, service, "bank", agents=f"{AGENTS}{NEW},other,other,EUR,\n")
    assert (mended.send(message), mended.send(due)) == (["RJCT DS02"] * 2, ["ACSC"])
    assert funds(service) == (-100, 0)


def test_a_hold_that_only_the_inbox_gave_as_rejected_stays_so_after_a_loss(site, service):
    backup, gateway = image_of(service, site.dir / "backup"), Gateway(site, service, "bank")
    message = pacs008(transfer(uetr := new_uetr(), payee=OTHER_HELD))
    require(gateway.send(message) == ["PDNG"], "the hold")
    require(statuses(decide(service, [uetr], False)) == ["released"], "the refusal")
    require([it.get("status") for it in gateway.inbox("holds")[0]] == ["released"], "its ending")
    go_back_to(service, backup)
    gateway.replace()
    assert gateway.send(message) == ["RJCT DS02"]


@pytest.mark.parametrize("is_accepted", [False, True], ids=["at its folder", "at any"])
def test_a_duplicate_stays_rejected_after_a_loss_and_its_original_settles(
    site, service, is_accepted
):
    def instructed(payee):
        header = agents(InstgAgt=BANK, InstdAgt=payee) + "</GrpHdr>"
        return pacs008(transfer(uetr)).replace("</GrpHdr>", header)

    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    stale = Gateway(site, service, "bank", *(["--identity", desk.identity] * is_accepted))
    uetr, day = new_uetr(), "<IntrBkSttlmDt>today</IntrBkSttlmDt></GrpHdr>"
    duplicates = [
        *(pacs008(transfer(uetr, **it)) for it in ({"amount": "2"}, {"payee": NEW})),
        instructed(OTHER_HELD),
    ]
    misdated = pacs008(transfer(uetr, "3"))
    require(stale.send(instructed(OTHER)) == ["ACSC"], "the payment")
    said = [stale.send(it)[0] for it in (*duplicates, misdated.replace("</GrpHdr>", day))]
    require(said == ["RJCT AM05", "RJCT RC01", "RJCT AM05", "RJCT DT01"], said)
    stale.kill()
    go_back_to(service, backup)
    if is_accepted:
        desk.accept(service)
    mended = Gateway(site, service, "bank", agents=f"{AGENTS}{NEW},other,other,EUR,\n")
    for _ in range(2):
        assert [mended.send(it) for it in (*duplicates, misdated)] == [["RJCT AM05"]] * 4
        assert mended.send(instructed(OTHER)) == ["ACSC"]
    assert funds(service) == (-100, 0)


@pytest.mark.parametrize("caller", ["operator", "other"])
def test_accepting_a_loss_with_another_key_fails_until_the_bank_has_too(site, service, caller):
    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    gateway = Gateway(site, service, "bank", "--identity", desk.identity)
    require(gateway.send(message := pacs008(transfer(new_uetr(), payee=NEW))) != ["ACSC"], "RJCT")
    gateway.kill()
    go_back_to(service, backup)
    another = Desk(service, site.dir / "another", caller=caller)
    another.identity = desk.identity
    words = "follow", "--once", "--accept", answer(service, "/v1/status")["fingerprint"]
    done = another.run(*words)
    assert not done.ok and done.names("could still settle"), done
    assert desk.run(*words).ok and another.run(*words).ok
    mended = Gateway(site, service, "bank", agents=f"{AGENTS}{NEW},other,other,EUR,\n")
    assert mended.send(message) == ["RJCT DS02"]


def test_one_stays_rejected_after_a_loss_of_its_banks_accounts(site):
    service = site.service(names=["replica1"])
    added = {"add_bank": {"name": "other", "key": service.new_key("other")}}
    answer(service, "/v1/directory", {"changes": [added]})
    terms = {"currency": "EUR", "credit_limit": 1000}
    accounts = {"accounts": [{"id": it, "bank": it, **terms} for it in ("bank", "other")]}
    desk = Desk(service, site.dir / "desk", caller="other")
    backup = image_of(service, site.dir / "backup")
    answer(service, "/v1/accounts", accounts)
    gateway = Gateway(site, service, "other", "--identity", desk.identity)
    message = pacs008(transfer(new_uetr(), payer=OTHER, payee=NEW))
    require(gateway.send(message) == ["RJCT RC01"], "the rejection")
    gateway.kill()
    go_back_to(service, backup)
    desk.accept(service)
    answer(service, "/v1/accounts", accounts)
    mended = Gateway(site, service, "other", agents=f"{AGENTS}{NEW},bank,bank,EUR,\n")
    assert mended.send(message) == ["RJCT DS02"]


@pytest.mark.parametrize("shown_by", ["inbox", "pacs.028", "pacs.008"])
def test_a_rejection_that_a_gateway_has_shown_bars_no_desks_retry(site, service, shown_by):
    desk, folder = (Desk(service, site.dir / name) for name in ("desk", "gateway"))
    backup, id = image_of(service, site.dir / "backup"), new_uetr()
    gateway = Gateway(site, service, "bank", "--identity", folder.identity)
    row = "pay", "--from", "bank", "--to", "other", "--amount", 7, "--currency", "EUR", "--id"
    require(desk.run(*row, id, "--hold", "1h").ok, "the hold")
    require(statuses(decide(service, [id], False)) == ["released"], "the refusal")
    if shown_by == "inbox":
        require(gateway.inbox("holds")[0][-1].get("status") == "released", "its ending")
    else:
        message = pacs028(id) if shown_by == "pacs.028" else pacs008(transfer(id))
        require(gateway.send(message)[0].startswith("RJCT"), "a rejection")
    require(desk.run(*row, f"{id}~retry1").ok, "the retry")
    gateway.kill()
    go_back_to(service, backup)
    folder.accept(service)
    assert statuses(pay(service, [payment(id, 7)])) != ["settled"]
    desk.accept(service)
    assert (done := desk.run(*row, f"{id}~retry1")).ok, done
    assert funds(service) == (-7, 0)
