"""A transfer with no UETR, whose agent shares an account or has several names."""

import pytest

from rigs.bank_programs import Desk, go_back_to, image_of
from rigs.holds import add_payee, funds, statuses
from rigs.iso20022 import (
    AGENTS,
    BANK,
    OTHER,
    Gateway,
    agents,
    agents_file,
    document,
    new_uetr,
    pacs008,
    transfer,
)
from rigs.service import expect, known_issue, require

BIC = f"<BICFI>{BANK}</BICFI>"
MEMBER = "<ClrSysMmbId><ClrSysId><Cd>DEBLZ</Cd></ClrSysId><MmbId>12345678</MmbId></ClrSysMmbId>"
LISTED = f"{AGENTS}DEBLZ:12345678,bank,bank,EUR,\n"
DATE = "<IntrBkSttlmDt>2025-01-31</IntrBkSttlmDt>"


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10**6)


def pacs009(debtor, amount="100", creditor=OTHER):
    item = (
        "<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>1</TxId></PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt>{DATE}'
        f"<Dbtr><FinInstnId>{debtor}</FinInstnId></Dbtr>{agents(Cdtr=creditor)}</CdtTrfTxInf>"
    )
    return document("pacs.009.001.08", "FICdtTrf", [item])


def test_another_agents_transfer_is_not_told_that_it_has_settled(site, service):
    payer = Gateway(site, service, "bank", agents=LISTED)
    require(payer.send(pacs009(f"{BIC}<Nm>Big Bank</Nm>")) == ["ACSC"], "the first")
    said = payer.send(pacs009(MEMBER))
    expect(said != ["ACSC"] or funds(service) == (-20_000, 0), "ACSC only if paid", funds(service))


@known_issue("a rejection is not found under another listed name of its agent")
def test_a_rejected_transfer_does_not_settle_under_another_name(site, service):
    payer = Gateway(site, service, "bank", agents=LISTED)
    require(payer.send(pacs009(BIC, creditor="NEWBFRPP")) == ["RJCT RC01"], "no rejection")
    mended = Gateway(site, service, "bank", agents=f"{LISTED}NEWBFRPP,other,other,EUR,\n")
    require(mended.send(pacs009(BIC, creditor="NEWBFRPP")) == ["RJCT DS02"], "not kept")
    said = mended.send(pacs009(MEMBER, creditor="NEWBFRPP"))
    expect(funds(service) == (0, 0), "no payment", said)


def test_a_lost_rejection_holds_under_each_name_that_was_told(site, service):
    payer = Gateway(site, service, "bank", agents=LISTED)
    backup = image_of(service, site.dir / "backup")
    for name in BIC, MEMBER:
        require(payer.send(pacs009(name, "20000")) == ["RJCT AM04"], "no rejection")
    go_back_to(service, backup)
    payer.replace()
    service.operate("change-accounts", "--credit-limit", 10**9, "bank")
    said = payer.send(pacs009(MEMBER, "20000"))
    expect(funds(service) == (0, 0), "no payment", said)


def test_a_files_later_duplicate_stays_refused_after_a_loss(site, service):
    def said(message):
        (file := site.dir / "message.xml").write_text(message)
        done = desk.run("pay", "--file", file, "--agents", agents_file(site))
        return statuses(done.json["results"])

    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    first = pacs008(transfer(new_uetr()).replace("<ChrgBr>", f"{DATE}<ChrgBr>"))
    later = first.replace("01-31</Intr", "02-28</Intr").replace(">m1<", ">m2<")
    require(said(first) + said(later) == ["settled", "id_conflict"], "one payment")
    go_back_to(service, backup)
    desk.accept(service)
    again = said(later) + said(first)
    expect(again == ["id_conflict", "settled"], "the same answers", again)
