"""ACSC is said only of a message's own money, and RJCT only if that never moved."""

import random
import re

import pytest

from rigs.bank_programs import go_back_to, image_of
from rigs.holds import add_payee, funds, pay, payment
from rigs.iso20022 import (
    AGENTS,
    BANK,
    OTHER,
    OTHER_HELD,
    Gateway,
    agents,
    agents_file,
    document,
    new_uetr,
    pacs002,
    pacs004,
    pacs008,
    pacs028,
    transfer,
)
from rigs.service import LONG, expect, known_issue, release, require

LEI = "<LEI>000000TESTBANK000000</LEI>"
LISTED = f"{AGENTS}{LEI[5:25]},bank,bank,EUR,\n"
BIC = f"<BICFI>{BANK}</BICFI>"
DATE = "<IntrBkSttlmDt>2025-01-31</IntrBkSttlmDt>"
ENDS = agents(InstgAgt=BANK, InstdAgt=OTHER)
NO_STATUS = ["AM05"]


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10**7)


@pytest.fixture
def payer(site, service):
    return Gateway(site, service, "bank", agents=LISTED)


@pytest.fixture
def payee(site, service):
    return Gateway(site, service, "other")


def full(id, has_uetr=True):
    """A transfer of 100.00, whose header has its date and its two ends."""
    key = f"<TxId>t{id}</TxId>" + has_uetr * f"<UETR>{new_uetr()}</UETR>"
    item = transfer("U", "100.00").replace("<UETR>U</UETR>", key)
    more = "<AccptncDtTm>2025-01-31T09:00:00Z</AccptncDtTm>"
    more += '<InstdAmt Ccy="USD">110.00</InstdAmt><XchgRate>1.1</XchgRate><ChrgBr>'
    remittance = "<RmtInf><Ustrd>rent for flat 7</Ustrd></RmtInf></CdtTrfTxInf>"
    item = item.replace("<ChrgBr>", more).replace("</CdtTrfTxInf>", remittance)
    header = f"{DATE}<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>{ENDS}"
    return re.sub("<SttlmInf>.*</SttlmInf>", header, pacs008(item))


def change(old, new, count=-1):
    return lambda message: message.replace(old, new, count)


def moved(part, before):
    return lambda it: it.replace(part, "").replace(before, part + before) if part in it else it


# In an order in which each finds what it changes.
SPELLINGS = [
    moved(ENDS, "<Dbtr>"),
    moved(DATE, "<AccptncDtTm>"),
    change(">m1<", ">m2<"),
    change(BIC, BIC + LEI, 1),
    change(f"<DbtrAgt><FinInstnId>{BIC}", f"<DbtrAgt><FinInstnId>{LEI}"),
    change(f">{BANK}<", f">{BANK}XXX<", 1),
    change(f">{OTHER}<", f">{OTHER}XXX<"),
    change(">100.00<", ">100.0<"),
    change(">100.00<", "> +0100 <"),
    change(">110.00<", ">110<"),
    change(">1.1<", ">1.1000<"),
    change("09:00:00Z</Acc", "10:00:00.000+01:00</Acc"),
    change("2025-01-31</Intr", "2025-01-31Z</Intr"),
    change("ü", "&#252;"),
    change("pacs.008.001.08", "pacs.008.001.10"),
    change("><", ">\n  <"),
    change("A shop", "<![CDATA[A shop]]>"),
    lambda it: re.sub("<(/?)(?=[A-Z])", r"<\1p:", it).replace("xmlns", "xmlns:p"),
]
# Each makes it another transfer.
VALUES = [
    change(">100.00<", ">100.01<"),
    change(">100.00<", ">10.00<"),
    change(">110.00<", ">11.00<"),
    change('"USD"', '"CHF"'),
    change(">invoice<", ">invoice2<"),
    change("A shop", "A shed"),
    change("flat 7", "flat 8"),
    change("SLEV", "DEBT"),
    change(f">{OTHER}<", f">{OTHER_HELD}<", 1),
]
# After each it may be the same transfer, or another.
DOUBTS = [
    change(DATE, DATE.replace("01-31", "02-28")),
    change(DATE, ""),
    change("09:00:00Z</Acc", "09:00:01Z</Acc"),
    change("<EndToEndId>", "<InstrId>again</InstrId><EndToEndId>"),
    change("A shop", "A  SHOP"),
    change("</Cdtr>", "<CtryOfRes>FR</CtryOfRes></Cdtr>"),
]


def respelt(message, draw):
    for spelling in SPELLINGS:
        message = spelling(message) if draw.random() < 0.3 else message
    return message


def for_a_repeat(first, again):
    """With no UETR, a `DbtrAgt` that shares only its account may be another agent."""
    by_lei = {
        bool(re.search(r"DbtrAgt>\s*<\S*FinInstnId>\s*<(p:)?LEI>", it)) for it in (first, again)
    }
    return ["ACSC"] if "UETR>" in first or len(by_lei) == 1 else NO_STATUS


@pytest.mark.parametrize("has_uetr", [True, False], ids=["UETR", "TxId"])
def test_a_transfer_is_known_by_what_it_means(service, payer, has_uetr):
    draw = random.Random(has_uetr)
    for id, spelling in enumerate(SPELLINGS):
        message = full(id, has_uetr)
        require(spelling(message) != message, f"spelling {id} changes nothing")
        first = respelt(message, draw) if id % 2 else message
        assert payer.send(first) == ["ACSC"], first
        for again in spelling(message), respelt(message, draw), respelt(message, draw):
            assert payer.send(again) == for_a_repeat(first, again), (first, again)
        for value in draw.sample(VALUES, 3):
            # With no UETR, another transfer by another name of its agent is simply a new one.
            if has_uetr or id % 2 == 0:
                another = respelt(value(message), draw) if has_uetr else value(message)
                assert payer.send(another) == ["RJCT AM05"], (first, another)
        for unclear in (respelt(it(message), draw) for it in draw.sample(DOUBTS, 2)):
            assert payer.send(unclear) == NO_STATUS, (first, unclear)
        assert funds(service) == (-10_000 * (id + 1), 0)


def test_a_later_dates_transfer_is_not_told_that_it_has_settled(service, payer):
    for message in full(1, has_uetr=False), full(2):
        require(payer.send(message) == ["ACSC"], "the first")
        later = message.replace("2025-01-31</", "2025-02-28</").replace(">m1<", ">m2<")
        assert payer.send(later) == NO_STATUS
    undated = full(3, has_uetr=False).replace(DATE, "")
    require(payer.send(undated) == ["ACSC"], "the first")
    assert payer.send(undated.replace("<CreDtTm>2025-01", "<CreDtTm>2025-03")) == NO_STATUS
    for date, told in (DATE, ["ACSC"]), (DATE.replace("01-31", "02-28"), NO_STATUS):
        about = f"<OrgnlTxId>t1</OrgnlTxId><OrgnlTxRef>{date}{agents(DbtrAgt=BANK)}</OrgnlTxRef>"
        assert payer.send(pacs028("U").replace("<OrgnlUETR>U</OrgnlUETR>", about)) == told
    assert funds(service) == (-30_000, 0)


def test_a_payment_that_was_made_as_json_is_not_told_rejected(service, payer):
    pay(service, [payment(uetr := new_uetr(), 100)])
    assert payer.send(pacs008(transfer(uetr, "1.00"))) == NO_STATUS
    assert payer.send(pacs008(transfer(uetr, "2.00"))) == ["RJCT AM05"]
    assert funds(service) == (-100, 0)


def test_a_duplicate_stays_rejected_after_a_loss_in_any_spelling(site, service, payer):
    backup, message, draw = image_of(service, site.dir / "backup"), full(1), random.Random(1)
    duplicates = [it(message) for it in VALUES]
    require(payer.send(message) == ["ACSC"], "the payment")
    require(all(payer.send(it) == ["RJCT AM05"] for it in duplicates), "the rejections")
    go_back_to(service, backup)
    payer.replace()
    for another in duplicates:
        another = another.replace(">110.00<", ">110<").replace(">1.1<", ">1.10<")
        another = draw.choice(SPELLINGS[:4])(another).replace(f">{BANK}<", f">{BANK}XXX<")
        assert payer.send(another) == ["RJCT AM05"], another
    assert payer.send(message) == ["ACSC"]
    assert funds(service) == (-10_000, 0)


@known_issue("a transfer with no UETR has one name of its agent in its id")
def test_a_file_does_not_pay_again_under_another_name_of_its_agent(site, service, payer):
    require(payer.send(message := full(1, has_uetr=False)) == ["ACSC"], "the payment")
    (file := site.dir / "message.xml").write_text(message.replace(BIC, LEI))
    service.as_bank("pay", "--file", file, "--agents", agents_file(site, LISTED), "--timeout", LONG)
    expect(funds(service) == (-10_000, 0), "one payment", funds(service))


def nameless(uetr, amount, message):
    return pacs004(uetr, amount, "R").replace("<RtrId>R</RtrId>", "").replace("m1", message)


def test_an_equal_part_with_no_id_is_not_told_that_it_has_settled(service, payer, payee):
    halved, twinned, whole = uetrs = [new_uetr() for _ in range(3)]
    require(payer.send(pacs008(*(transfer(it) for it in uetrs))) == ["ACSC"] * 3, "the payments")
    first = nameless(halved, "0.50", "morning")
    assert payee.send(first) == payee.send(first.replace("0.50", "0.5")) == ["ACSC"]
    assert payee.send(nameless(halved, "0.50", "afternoon")) == NO_STATUS
    assert payee.send(nameless(halved, "0.40", "afternoon")) == ["RJCT AM05"]
    question = pacs028(halved, "R").replace("<OrgnlTxId>R</OrgnlTxId>", "")
    for message, told in ("morning", ["ACSC"]), ("afternoon", NO_STATUS):
        assert payee.send(question.replace("MsgId>m1</Org", f"MsgId>{message}</Org")) == told
    assert funds(service) == (-250, 0)
    assert payee.send(pacs004(halved, "0.50", "second")) == ["ACSC"]

    part = re.search("<TxInf>.*</TxInf>", nameless(twinned, "0.50", "m1"))[0]
    assert payee.send(document("pacs.004.001.10", "PmtRtr", [part] * 2)) == ["ACSC", *NO_STATUS]
    assert [payee.send(nameless(whole, "1", it)) for it in ("m1", "m2")] == [["ACSC"]] * 2
    assert funds(service) == (-50, 0)


def test_what_an_earlier_gateway_paid_or_rejected_is_not_paid_again(site, service):
    with release("0.6.0"):
        old = Gateway(site, service, "bank", agents=LISTED)
    paid, unlisted = [full(1), full(2, has_uetr=False)], full(3).replace(OTHER, "NEWBFRPP")
    duplicate, respelling = VALUES[0](paid[0]), paid[0].replace(">100.00<", ">100<")
    said = [old.send(it)[0] for it in (*paid, unlisted, duplicate, respelling)]
    require(said == ["ACSC", "ACSC", "RJCT RC01", "RJCT AM05", "RJCT AM05"], said)
    old.kill()
    new = Gateway(site, service, "bank", agents=f"{LISTED}NEWBFRPP,other,other,EUR,\n")
    assert new.send(respelling) == ["ACSC"]
    for spelling in str, *SPELLINGS:
        said = [new.send(spelling(it))[0] for it in (*paid, unlisted, duplicate)]
        (by_tx_id,) = for_a_repeat(paid[1], spelling(paid[1]))
        assert said == ["ACSC", by_tx_id, "RJCT DS02", "RJCT AM05"], spelling(paid[0])
    assert funds(service) == (-20_000, 0)


def test_each_transaction_of_a_report_goes_by_its_own_group(service, payer, payee):
    def names(id):
        return f"<OrgnlMsgId>{id}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>"

    for own, of_message, groups, told in (
        ("ACCP", "m1", {"m1": "RJCT", "m2": "RJCT"}, "NARR"),
        ("ACCP", "m2", {"m1": "ACCP", "m2": "RJCT"}, "NARR"),
        ("ACCP", None, {"m1": "ACCP", "m2": "RJCT"}, "NARR"),
        ("ACCP", "m1", {"m1": "RJCT</GrpSts><GrpSts>RJCT"}, "NARR"),
        ("ACCP", "m2", {"m1": "RJCT", "m2": "PART"}, "ACSC"),
        (None, "m2", {"m1": "RJCT", "m2": "ACCP"}, "ACSC"),
        (None, "m2", {"m1": "ACCP", "m2": "RJCT"}, "RJCT AC04"),
        (None, None, {"m1": "ACCP", "m2": "RJCT"}, "CH21"),
        (None, "m2", {"m1": "ACCP"}, "CH21"),
    ):
        uetr, why = new_uetr(), "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>"
        require(payer.send(pacs008(transfer(uetr, payee=OTHER_HELD))) == ["PDNG"], "the hold")
        of_all = "".join(
            f"<OrgnlGrpInfAndSts>{names(id)}<GrpSts>{it}</GrpSts>{why}</OrgnlGrpInfAndSts>"
            for id, it in groups.items()
        )
        about = f"<OrgnlGrpInf>{names(of_message)}</OrgnlGrpInf>" if of_message else ""
        report = pacs002(uetr, own).replace("<TxSts>None</TxSts>", "")
        report = report.replace("<TxInfAndSts>", f"{of_all}<TxInfAndSts>{about}")
        state = "PDNG" if told in ("NARR", "CH21") else told
        assert (payee.send(report), payer.send(pacs028(uetr))) == ([told], [state]), report
