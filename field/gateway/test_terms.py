"""Each element that says whether, when or to whom money moves is honoured, or refused by name."""

from datetime import UTC, datetime, timedelta, timezone

import pytest

from rigs.holds import add_payee, answer, funds, pay, payment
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
    text,
    told,
    transfer,
)
from rigs.service import LONG, require

HOUR = timedelta(hours=1)


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10**6)


@pytest.fixture
def payer(site, service):
    return Gateway(site, service, "bank")


def element(path, content):
    for name in reversed(path.split("/")):
        content = f"<{name}>{content}</{name}>"
    return content


def having(own="", header="", uetr=None, **more):
    message = pacs008(transfer(uetr or new_uetr(), **more))
    return message.replace("<ChrgBr>", own + "<ChrgBr>").replace("</GrpHdr>", header + "</GrpHdr>")


def said(gateway, message, naming=""):
    status, report = gateway.post(message)
    why = "".join(it.text for it in report.iterfind(".//{*}AddtlInf"))
    assert status == 200 and naming in why, (status, told(report), why)
    return ", ".join(told(report))


def cover(uetr):
    item = (
        f"<CdtTrfTxInf><PmtId><EndToEndId>invoice</EndToEndId><UETR>{uetr}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt>{agents(Dbtr=BANK, Cdtr=OTHER)}'
        "</CdtTrfTxInf>"
    )
    return document("pacs.009.001.08", "FICdtTrf", [item])


def question(uetr, kind="pacs.008.001.08", more=""):
    about = element("OrgnlGrpInf", element("OrgnlMsgId", "m1") + element("OrgnlMsgNmId", kind))
    item = element("TxInf", about + more + element("OrgnlUETR", uetr))
    return document("pacs.028.001.03", "FIToFIPmtStsReq", [item])


def test_an_announcement_moves_nothing_and_leaves_its_uetr_to_the_cover(site, service, payer):
    methods = {
        "COVE</SttlmMtd>": "SttlmMtd",
        "TDSO</SttlmMtd>": "SttlmMtd",
        "INDA</SttlmMtd>" + agents(InstgRmbrsmntAgt=OTHER): "InstgRmbrsmntAgt",
    }
    for method, name in methods.items():
        for payee in OTHER, "NONEGB22":
            uetr, before = new_uetr(), funds(service)[0]
            announcement = having(uetr=uetr, payee=payee).replace("CLRG</SttlmMtd>", method)
            assert said(payer, announcement, name) == "RJCT AG03"
            assert funds(service) == (before, 0)
            assert said(payer, cover(uetr)) == "ACSC"
            assert said(payer, announcement, name) == "RJCT AG03"
            assert said(payer, question(uetr), "OrgnlMsgNmId") == "AM05"
            assert said(payer, cover(uetr)) == said(payer, question(uetr, "pacs.009")) == "ACSC"

    (file := site.dir / "message.xml").write_text(having().replace("CLRG", "COVE"))
    done = service.as_bank("pay", "--file", file, "--agents", agents_file(site), "--timeout", LONG)
    assert not done.ok and done.names("COVE")
    assert funds(service) == (-600, 0)
    assert said(payer, paid := having()) == said(payer, paid.replace("CLRG", "COVE")) == "ACSC"


def test_a_question_is_answered_only_about_what_it_names(site, service, payer):
    uetr = new_uetr()
    require(said(payer, having(uetr=uetr)) == "ACSC", "the transfer")
    for kind in "camt.056.001.08", "CAMT056", "pain.013.001.07", "pacs.003.001.08", "MT192":
        assert said(payer, question(uetr, kind), "OrgnlMsgNmId") == "AG03"
    for kind in "PACS.004", "pacs004":
        assert said(payer, question(uetr, kind)) == "AG09"
    for kind in "PACS.008", "MT103", "NOTPROVIDED":
        assert said(payer, question(uetr, kind, element("OrgnlEndToEndId", "invoice"))) == "ACSC"

    require(said(payer, having(uetr=uetr, amount="9", reference="second")) == "RJCT AM05", "AM05")
    for more in element("OrgnlTxId", "second"), element("OrgnlTxRef", agents(CdtrAgt=OTHER_HELD)):
        assert said(payer, question(uetr, more=more)) == "AM05"
    by_the_api = new_uetr()
    pay(service, [payment(by_the_api, 100, reference="invoice")])
    amount = '<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">9</IntrBkSttlmAmt></OrgnlTxRef>'
    for name, more in ("OrgnlEndToEndId", element("OrgnlEndToEndId", "second")), ("Amt", amount):
        for id in uetr, by_the_api:
            assert said(payer, question(id, more=more), name) == "AM05"


def test_a_transfer_settles_only_within_its_times(service, payer):
    # It is about noon there, so that all these times are of one day.
    now = datetime.now(timezone((12 - datetime.now(UTC).hour) * HOUR))
    day = element("IntrBkSttlmDt", now.date())

    def time(name, hours, day=day):
        return having(day + element(f"SttlmTmReq/{name}", (now + hours * HOUR).timetz()))

    for name in "RjctTm", "TillTm", "CLSTm":
        assert said(payer, time(name, -1), name) == "RJCT TM01"
        assert said(payer, time(name, 1)) == "ACSC"
    assert said(payer, time("FrTm", 1), "FrTm") == "RJCT DT01"
    assert said(payer, time("FrTm", -1)) == "ACSC"
    assert said(payer, time("RjctTm", 1, day=""), "IntrBkSttlmDt") == "RJCT CH21"

    for moment, fate, name in (
        ((now - HOUR).isoformat(), "RJCT TM01", "XpryDtTm"),
        ((now + HOUR).isoformat(), "ACSC", ""),
        (f"{now.date()}T24:00:00{now.isoformat()[-6:]}", "ACSC", ""),
        ((datetime.now(UTC) + HOUR).isoformat()[:19], "RJCT TM01", "no offset"),
        ((datetime.now(UTC) + 15 * HOUR).isoformat()[:19], "ACSC", ""),
        ("soon", "RJCT DT01", "XpryDtTm"),
    ):
        expiry = element("XpryDtTm", moment)
        for where in having(header=expiry), having(expiry), having(element("AddtlDtTm", expiry)):
            assert said(payer, where, name) == fate
    assert funds(service) == (-1300, 0)

    late = element("XpryDtTm", (now - HOUR).isoformat())
    require(said(payer, having(uetr=(uetr := new_uetr()))) == "ACSC", "the transfer")
    assert said(payer, having(uetr=uetr, header=late)) == "ACSC"


def test_a_hold_ends_by_its_transfers_deadline(service, payer):
    now, uetr = datetime.now(UTC), new_uetr()
    expiry = element("XpryDtTm", (now + HOUR / 2).isoformat())
    message = having(header=expiry, uetr=uetr, payee=OTHER_HELD)
    message = message.replace("2025-01-31T09:00:00Z", now.isoformat())
    assert said(payer, message) == said(payer, message) == "PDNG"
    expires = answer(service, f"/v1/payments/{uetr}", caller="bank")["expires"]
    assert now + HOUR / 4 < datetime.fromisoformat(expires) <= now + HOUR / 2
    assert said(payer, having(header=expiry, payee=OTHER_HELD), "hold") == "RJCT TM01"


def test_an_agent_is_paid_only_by_a_name_that_is_its_own(site, service):
    def to(system, member="011104238", bic=""):
        system = system and element("ClrSysId", element(*system))
        names = element("ClrSysMmbId", system + element("MmbId", member))
        names = (bic and element("BICFI", bic)) + names
        return having(element("InstdAgt/FinInstnId", names))

    listed = f"{AGENTS}011104238,other,other,EUR,\nGBDSC:123456,other,other,EUR,\n"
    payer = Gateway(site, service, "bank", agents=listed)
    for sound in to(""), to(("Cd", "USABA"), bic=OTHER), to(("Cd", "GBDSC"), "123456"):
        assert said(payer, sound) == "ACSC"
    for stray in (
        to(("Cd", "CACPA"), bic="NONECATT"),
        to(("Cd", "CACPA")),
        to(("Prtry", "OURS")),
        to(("Cd", "AUBSB"), "123456"),
        to(("Cd", "CACPA"), OTHER),
        to(("Cd", "USABA"), bic=BANK),
    ):
        assert said(payer, stray, "InstdAgt") == "RJCT RC01"
    assert funds(service) == (-300, 0)


def test_no_account_or_condition_is_passed_over(site, service, payer):
    def settling_on(account):
        named = element("SttlmAcct/Id/Othr/Id", account)
        return having().replace("</SttlmInf>", named + "</SttlmInf>")

    assert said(payer, settling_on("nostro-7"), "SttlmAcct") == "RJCT AC01"
    assert said(payer, settling_on("other")) == "ACSC"
    for account, fate in ("bank", "RJCT AC01"), ("other", "ACSC"), ("elsewhere", "ACSC"):
        assert said(payer, having(element("CdtrAgtAcct/Id/Othr/Id", account))) == fate
    assert said(payer, having(agents(PrvsInstgAgt1=OTHER)), "InstgAgt") == "RJCT CH21"
    assert said(payer, having(agents(IntrmyAgt2=BANK)), "InstdAgt") == "RJCT CH21"
    assert said(payer, having(element("PmtSgntr/ILPV4", "00")), "ILPV4") == "RJCT AG03"
    assert funds(service) == (-300, 0)


def test_a_return_or_a_report_that_means_something_else_moves_nothing(site, service, payer):
    payee, paid, held = Gateway(site, service, "other"), new_uetr(), new_uetr()
    require(said(payer, having(uetr=paid)) == "ACSC", "the transfer")
    require(said(payer, having(uetr=held, payee=OTHER_HELD)) == "PDNG", "the hold")
    of_a_debit = element("OrgnlGrpInf/OrgnlMsgNmId", "pacs.003.001.08") + "<OrgnlUETR>"
    of_a_debit = pacs004(paid, "1", "r1").replace("<OrgnlUETR>", of_a_debit)
    assert said(payee, of_a_debit, "OrgnlMsgNmId") == "RJCT AG03"
    of_all = pacs004(paid, "1", "r2").replace("<SttlmInf>", "<GrpRtr>true</GrpRtr><SttlmInf>")
    assert said(payee, of_all, "GrpRtr") == "RJCT AG03"

    def group(kind, more=""):
        return element("OrgnlGrpInfAndSts", element("OrgnlMsgNmId", kind) + more)

    for groups, name in (
        (group("pacs.008.001.08", element("GrpSts", "RJCT")), "GrpSts"),
        (group("pacs.008.001.08") + group("camt.056.001.08"), "OrgnlGrpInf"),
        (group("CAMT056"), "OrgnlMsgNmId"),
    ):
        report = pacs002(held, "ACCP").replace("</GrpHdr>", "</GrpHdr>" + groups)
        assert said(payee, report, name) in ("NARR", "CH21", "AG03")
    assert funds(service) == (-100, 100)
    assert text(payee.post(pacs002(held, "ACTC"))[1], "TxSts") == "ACSC"


def test_a_report_on_something_else_decides_no_hold(site, service, payer):
    payee, uetr = Gateway(site, service, "other"), new_uetr()
    require(said(payer, cover(uetr).replace(OTHER, OTHER_HELD)) == "PDNG", "the cover")

    def accepting(names):
        return pacs002(uetr, "ACCP").replace("<TxInfAndSts>", "<TxInfAndSts>" + names)

    def of(amount):
        return element("OrgnlTxRef", f'<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt>')

    for kind, code in ("pacs.008.001.08", "AM05"), ("FIToFIPmtCxlReq", "AG03"), ("fin.292", "AG03"):
        assert said(payee, accepting(element("OrgnlGrpInf/OrgnlMsgNmId", kind))) == code
    for names in element("OrgnlEndToEndId", "another"), of(900):
        assert said(payee, accepting(names)) == "AM05"
    assert said(payee, marked("COPY", accepting("")), "CpyDplct") == "AG03"
    assert funds(service) == (0, 100)
    own = element("OrgnlGrpInf/OrgnlMsgNmId", "pacs.009") + element("OrgnlEndToEndId", "invoice")
    assert said(payee, accepting(own + of(1))) == said(payee, accepting(own)) == "ACSC"


def marked(mark, message):
    return element("Envelope", element("AppHdr/CpyDplct", mark) + element("Body", message))


def test_a_copy_for_information_pays_nothing(service, payer):
    message = having()
    for mark in "COPY", "CODU":
        assert said(payer, marked(mark, message), "CpyDplct") == "RJCT AG03"
    assert funds(service) == (0, 0)
    assert said(payer, marked("DUPL", message)) == said(payer, marked("COPY", message)) == "ACSC"


def test_an_agents_other_names_hide_neither_its_account_nor_its_branch(site, service):
    lei = "529900T8BM49AURSDO55"
    listed = f"{AGENTS}{lei},other,other,EUR,\nOTHRFRPPRES,other,reserve,EUR,\n"
    payer, entity = Gateway(site, service, "bank", agents=listed), element("LEI", lei)
    reserve = element("CdtrAgtAcct/Id/Othr/Id", "reserve")
    for instructed in element("BICFI", OTHER + "XXX"), entity:
        assert (
            said(payer, having(element("InstdAgt/FinInstnId", instructed) + reserve)) == "RJCT AC01"
        )
    for bic, fate in ("OTHRFRPPLYO", "RJCT RC01"), ("NEWBFRPP", "ACSC"):
        assert (
            said(payer, having(element("InstdAgt/FinInstnId", element("BICFI", bic) + entity)))
            == fate
        )


def test_a_file_keeps_its_deadline_and_is_known_under_other_terms(site, service):
    expiry = element("XpryDtTm", (datetime.now(UTC) + 2 * HOUR).isoformat())
    (file := site.dir / "message.xml").write_text(having(header=expiry))
    words = "pay", "--file", file, "--timeout", LONG, "--agents"
    for flags in ("--hold", "3h"), ("--not-after", "2999-01-01T00:00:00Z"):
        assert service.as_bank(*words, agents_file(site), *flags).names("its own deadline")
    for listed in AGENTS, AGENTS.replace("XXX,other,other,EUR,", "XXX,other,other,EUR,1m"):
        done = service.as_bank(*words, agents_file(site, listed))
        assert done.ok and done.json["results"][0]["status"] == "settled", done
    assert funds(service) == (-100, 0)
