"""What an instant scheme needs: ids without a UETR, reasons, parts and recalls."""

import base64
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pytest

from rigs.holds import add_payee, funds, pay, payment, statuses
from rigs.iso20022 import (
    BANK,
    BANK_HELD,
    OTHER,
    OTHER_HELD,
    Gateway,
    agents,
    camt029,
    camt056,
    is_message,
    new_uetr,
    pacs002,
    pacs004,
    pacs008,
    pacs028,
    text,
    told,
    transfer,
)
from rigs.service import LONG, expect, known_issue, release, require


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10_000)


@pytest.fixture
def payer(site, service):
    return Gateway(site, service, "bank")


@pytest.fixture
def payee(site, service):
    return Gateway(site, service, "other")


def by_id(message, id, agent=BANK):
    """`message`, which has the UETR `U`, with a TxId in its place."""
    named = f"<OrgnlTxRef>{agents(DbtrAgt=agent)}</OrgnlTxRef>"
    for end in "</TxInf>", "</TxInfAndSts>":
        message = message.replace(end, named + end)
    message = message.replace("<OrgnlUETR>U</OrgnlUETR>", f"<OrgnlTxId>{id}</OrgnlTxId>")
    return message.replace("<UETR>U</UETR>", f"<TxId>{id}</TxId>")


def delivery(gateway, message):
    status, report = gateway.post(message)
    assert told(report) == []
    return status, text(report, "GrpSts"), text(report, "Rsn/Cd")


def test_a_transfer_with_no_uetr_is_known_by_its_agent_and_its_own_id(service, payer, payee):
    sent = by_id(pacs008(transfer("U", payee=OTHER_HELD)), "2027/1_a")
    assert payer.send(sent) == payer.send(sent.replace("m1", "m2")) == ["PDNG"]
    assert payer.send(sent.replace("1.00", "2.00")) == ["RJCT AM05"]
    assert payer.send(by_id(pacs008(transfer("U", "0.05", BANK_HELD)), "2027/1_a")) == ["ACSC"]
    for unnamed in sent.replace("TxId", "InstrId"), sent.replace("2027/1_a", "NOTPROVIDED"):
        assert payer.send(unnamed) == ["RJCT CH21"]
    (held,), _ = payee.inbox("holds")
    assert is_message(held, sent)
    assert held.get("id") == f"tx_{BANK}_2027/1_a"

    assert payee.send(by_id(pacs002("U", "ACCP"), "2027/2")) == ["AG09"]
    assert payee.send(by_id(pacs002("U", "ACCP"), "2027/1_a")) == ["ACSC"]
    assert payer.send(by_id(pacs028("U"), "2027/1_a")) == ["ACSC"]
    (ending,), _ = payer.inbox("holds")
    assert (text(ending, "OrgnlTxId"), text(ending, "OrgnlUETR")) == ("2027/1_a", None)
    assert delivery(payer, by_id(camt056("U"), "2027/1_a")) == (200, "RCVD", None)
    parts = [by_id(pacs004("U", "0.5", id), "2027/1_a") for id in ("r1", "r2", "r1", "r3")]
    assert [payee.send(it) for it in parts] == [["ACSC"]] * 3 + [["RJCT ARDT"]]
    assert funds(service) == (-5, 0)


def test_a_payees_reason_for_refusing_reaches_the_payer(service, payer, payee):
    def refusal(uetr, reason):
        why = f"<StsRsnInf><Rsn>{reason}</Rsn><AddtlInf>closed &amp; gone</AddtlInf></StsRsnInf>"
        return pacs002(uetr, "RJCT").replace("</TxSts>", "</TxSts>" + why)

    uetrs = coded, own, silent = new_uetr(), new_uetr(), new_uetr()
    sent = pacs008(*(transfer(uetr, payee=OTHER_HELD) for uetr in uetrs))
    assert payer.send(sent) == ["PDNG"] * 3
    assert payer.send(refusal(coded, "<Cd>FRAD</Cd>")) == ["AG01"]
    assert payee.send(refusal(coded, "<Cd>AC04</Cd>")) == ["RJCT AC04"]
    assert payee.send(refusal(own, "<Prtry>OUR-7</Prtry>")) == ["RJCT OUR-7"]
    assert payee.send(pacs002(silent, "RJCT")) == ["RJCT MS03"]
    fates = ["RJCT AC04", "RJCT OUR-7", "RJCT MS03"]
    assert [payee.send(refusal(uetr, "<Cd>AC06</Cd>"))[0] for uetr in uetrs] == fates

    assert payer.send(sent) == [payer.send(pacs028(uetr))[0] for uetr in uetrs] == fates
    endings, _ = payer.inbox("holds")
    assert [told(it)[0] for it in endings] == fates
    assert [it.text for it in endings[0].iterfind(".//{*}AddtlInf")][-1] == "closed & gone"
    assert payer.inbox("payments")[0] == payer.inbox("recalls")[0] == []
    assert funds(service) == (0, 0)


def test_parts_of_a_return_never_pass_its_amount_whichever_gateways_send_them(
    site, service, payer, payee
):
    uetr, second = new_uetr(), Gateway(site, service, "other")
    assert payer.send(pacs008(transfer(uetr))) == ["ACSC"]
    parts = [pacs004(uetr, "0.3", f"r{number}") for number in range(6)]
    with ThreadPoolExecutor(12) as pool:
        racing = [[pool.submit(it.send, part) for it in (payee, second)] for part in parts]
    fates = [{it.result()[0] == "ACSC" for it in both} for both in racing]
    assert (fates.count({True}), fates.count({False})) == (3, 3)
    assert funds(service) == (-10, 0)

    payee.replace()
    assert [{payee.send(part) == ["ACSC"]} for part in parts] == fates
    assert payee.send(pacs004(uetr, "1", "whole")) == ["RJCT AM09"]
    expired = "<XpryDtTm>2025-02-01T00:00:00Z</XpryDtTm></TxInf>"
    assert payee.send(pacs004(uetr, "0.1", "late").replace("</TxInf>", expired)) == ["RJCT TM01"]
    assert payee.send(pacs004(uetr, "0.1", "rest")) == ["ACSC"]
    assert payee.send(pacs004(uetr, "0.01", "more")) == ["RJCT ARDT"]
    assert funds(service) == (0, 0)

    items, _ = payer.inbox("payments")
    assert [text(it, "RtrdIntrBkSttlmAmt") for it in items] == ["0.3"] * 3 + ["0.1"]
    flags = "--camt053", (file := site.dir / "all.xml"), "--timeout", LONG
    require((done := service.as_bank("statement", "bank", *flags)).ok, done)
    entries = ElementTree.parse(file).findall(".//{*}Ntry")
    named = [(text(it, "SubFmlyCd"), text(it, "UETR")) for it in entries]
    assert named == [("OTHR", uetr)] + [("RRTN", uetr)] * 4


def test_a_return_that_no_gateway_made_is_followed_by_no_part(service, payer, payee):
    uetr = new_uetr()
    assert payer.send(pacs008(transfer(uetr))) == ["ACSC"]
    back = payment("back", 70, returns={"bank": "bank", "id": uetr}, to="bank") | {"from": "other"}
    assert statuses(pay(service, [back], "other")) == ["settled"]
    assert [payee.send(pacs004(uetr, "0.4", id)) for id in "ab"] == [["RJCT ARDT"]] * 2
    assert funds(service) == (-30, 0)


def test_a_recall_and_its_answer_pass_between_the_banks_and_move_no_money(service, payer, payee):
    uetr = new_uetr()
    assert payer.send(pacs008(transfer(uetr, "100"))) == ["ACSC"]
    recall, resolution = camt056(uetr), camt029(uetr)
    assert delivery(payer, recall) == delivery(payer, recall) == (200, "RCVD", None)
    (item,), cursor = payee.inbox("recalls")
    assert (item.get("status"), item.get("bank")) == ("delivered", "bank")
    assert is_message(item, recall)
    assert delivery(payee, resolution) == (200, "RCVD", None)
    (item,), _ = payer.inbox("recalls")
    assert is_message(item, resolution)

    other_id = "<OrgnlEndToEndId>another</OrgnlEndToEndId><OrgnlUETR>"
    for gateway, message, code in (
        (payer, camt056(new_uetr()), "AG09"),
        (payer, recall.replace("<OrgnlUETR>", other_id), "AM05"),
        (payer, recall.replace("</Undrlyg>", "<TxInf/></Undrlyg>"), "AM18"),
        (payer, recall.replace(OTHER, BANK_HELD), "RC01"),
        (payee, recall, "AG01"),
        (payer, resolution.replace(OTHER, "NONEGB22"), "AG01"),
    ):
        assert delivery(gateway, message) == (400, "RJCT", code)

    forged = base64.b64encode(camt056(new_uetr()).encode()).decode()
    assert statuses(pay(service, [payment("recall-1", 0, attachment=forged)])) == ["settled"]
    (item,), _ = payee.inbox("recalls", cursor)
    assert [it.tag for it in item] == ["NoDocument"]
    assert (len(payee.inbox("payments")[0]), len(payer.inbox("payments")[0])) == (1, 0)
    assert funds(service) == (-10_000, 0)


@known_issue("0.5.0 recorded nothing of a transfer that had no UETR")
def test_what_an_old_gateway_rejected_stays_rejected(site, service):
    message = by_id(pacs008(transfer("U")), "t1")
    with release("0.5.0"):
        old = Gateway(site, service, "bank")
    require(old.send(message) == ["RJCT CH21"], "no rejection")
    again = Gateway(site, service, "bank").send(message)
    expect(again[0].startswith("RJCT"), "the rejection", again)
