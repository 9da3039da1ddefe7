"""Each kind of message, through two banks' gateways."""

import base64
import re
import ssl
import subprocess

import pytest

from rigs.holds import add_payee, funds, pay, payment, statuses
from rigs.iso20022 import (
    AGENTS,
    BANK,
    OTHER,
    OTHER_HELD,
    Gateway,
    agents_file,
    flags_of,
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
from rigs.service import LONG, kedge


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10_000)


@pytest.fixture
def payer(site, service):
    return Gateway(site, service, "bank")


@pytest.fixture
def payee(site, service):
    return Gateway(site, service, "other")


def test_a_transfer_settles_once_and_its_payee_gets_the_message(site, service, payer, payee):
    uetr = new_uetr()
    assert payer.send(pacs028(uetr)) == ["AG09"]
    message = pacs008(transfer(uetr, "12.5"))
    assert payer.send(message) == ["ACSC"]
    forgetful = Gateway(site, service, "bank", agents=AGENTS.replace(OTHER, "GONEFRPP"))
    for again in message, pacs008(transfer(uetr, "12.5"), id="m2"), pacs028(uetr.upper()):
        assert payer.send(again) == forgetful.send(again) == ["ACSC"]
    assert payer.send(pacs008(transfer(uetr, "12.6"))) == ["RJCT AM05"]
    assert funds(service) == (-1250, 0)

    (item,), cursor = payee.inbox("payments")
    assert (item.get("status"), item.get("bank"), item.get("id")) == ("settled", "bank", uetr)
    assert is_message(item, message)
    assert payee.inbox("payments", cursor)[0] == payer.inbox("payments")[0] == []


def test_each_transaction_of_a_message_has_its_own_fate(service, payer, payee):
    good = transfer(new_uetr())
    fates = [
        (transfer(new_uetr(), "100.01"), "RJCT AM04"),
        (transfer(new_uetr(), "0.001"), "RJCT CH20"),
        (good, "ACSC"),
        (good, "ACSC"),
        (transfer(new_uetr(), payee="NONEGB22"), "RJCT RC01"),
        (transfer(new_uetr(), payer=OTHER, payee=BANK), "RJCT AG01"),
        (transfer("1"), "RJCT FF01"),
    ]
    assert payer.send(pacs008(*(sent for sent, _ in fates))) == [fate for _, fate in fates]
    assert funds(service) == (-100, 0)
    (item,), _ = payee.inbox("payments")
    assert is_message(item, pacs008(good))

    for body, status in (b"<!DOCTYPE a><a/>", 400), (b" " * (5 << 20), 413):
        for sent in body, iter([body]):
            got, report = payer.post(sent)
            assert (got, text(report, "GrpSts"), text(report, "Rsn/Cd")) == (status, "RJCT", "FF01")


def test_the_payee_decides_a_hold_and_returns_part_of_it(service, payer, payee):
    taken, refused = new_uetr(), new_uetr()
    messages = [pacs008(transfer(uetr, payee=OTHER_HELD)) for uetr in (taken, refused)]
    assert [payer.send(message) for message in messages] == [["PDNG"]] * 2
    held, cursor = payee.inbox("holds")
    assert all(is_message(*pair) for pair in zip(held, messages, strict=True))

    assert payer.send(pacs002(taken, "ACCP")) == ["AG01"]
    assert payee.send(pacs002(taken, "ACWC")) == ["NARR"]
    assert payee.send(pacs002(taken, "RJCT", return_id="r1")) == ["AG03"]
    on_a_recall = pacs002(taken, "ACCP", return_id="r1").replace(
        "pacs.004.001.10", "camt.056.001.08"
    )
    assert payee.send(on_a_recall) == ["AG03"]
    assert funds(service) == (0, 200)
    assert payee.send(pacs002(taken, "ACCP")) == payee.send(pacs002(taken, "RJCT")) == ["ACSC"]
    assert payee.send(pacs002(refused, "RJCT")) == payer.send(messages[1]) == ["RJCT MS03"]
    assert payer.send(pacs008(transfer(taken, payee=OTHER_HELD), id="m2")) == ["ACSC"]
    for endings, _ in payer.inbox("holds"), payee.inbox("holds", cursor):
        found = [(text(each, "OrgnlUETR"), *told(each)) for each in endings]
        assert found == [(taken, "ACSC"), (refused, "RJCT MS03")]
    assert payee.inbox("payments")[0] == []

    assert payee.send(pacs004(refused, "1", "r1")) == ["RJCT AG09"]
    assert payee.send(pacs004(taken, "2", "r1")) == ["RJCT AM09"]
    back = pacs004(taken, "0.4", "r2")
    assert payee.send(back) == payee.send(back) == ["ACSC"]
    assert payee.send(pacs004(taken, "0.7", "r3")) == ["RJCT AM09"]
    assert payee.send(pacs028(taken, return_id="r2")) == ["ACSC"]
    (item,), _ = payer.inbox("payments")
    assert is_message(item, back)
    assert funds(service) == (-60, 0)


def test_a_message_that_differs_from_its_payment_is_not_passed_on(service, payee):
    def with_message(uetr, message):
        return payment(uetr, attachment=base64.b64encode(pacs008(message).encode()).decode())

    inflated = with_message(uetr := new_uetr(), transfer(uetr, "1000000"))
    misnamed = with_message(new_uetr(), transfer(uetr, "0.01"))
    plain = payment("plain", reference="</Ustrd>\0")
    assert statuses(pay(service, [inflated, misnamed, plain])) == ["settled"] * 3
    items, _ = payee.inbox("payments")
    assert [text(item, "Ntfctn/Ntry/Amt") for item in items] == ["0.01"] * 3
    assert text(items[2], "Ustrd") == "</Ustrd>\ufffd"


def test_nothing_is_called_rejected_while_the_service_is_away(site, service):
    service.kill("replica1")
    gateway = Gateway(site, service, "bank", timeout=1)
    status, report = gateway.post(pacs008(transfer(new_uetr()), transfer(new_uetr(), payee="X")))
    assert (status, told(report)) == (503, ["NARR"] * 2)


def test_a_file_and_a_gateway_make_the_same_payment(site, service, payer):
    (file := site.dir / "message.xml").write_text(pacs008(transfer(new_uetr()), transfer("x")))
    words = "pay", "--file", file, "--timeout", LONG
    assert service.as_bank(*words).names("--agents")
    words += "--agents", agents_file(site)
    assert "transaction 2: PmtId/UETR is not" in str(service.as_bank(*words).json)
    assert funds(service) == (0, 0)

    message = pacs008(transfer(new_uetr()), transfer(new_uetr(), "2", payee=OTHER_HELD))
    file.write_text(message.replace("><", ">\r\n  <"), encoding="utf-16")
    assert statuses(service.as_bank(*words).json["results"]) == ["settled", "held"]
    assert payer.send(message) == ["ACSC", "PDNG"]
    assert funds(service) == (-100, 200)


def test_the_advice_on_a_files_rejected_transaction_can_be_followed(site, service, payer):
    file = site.dir / "message.xml"
    words = "pay", "--file", file, "--agents", agents_file(site), "--timeout", LONG
    file.write_text(pacs008(transfer(new_uetr()), transfer(new_uetr(), "9" * 14)))
    report = service.as_bank(*words).json
    assert statuses(report["results"]) == ["settled", "insufficient_funds"]
    assert "in a new message, with new ids" in str(report) and "--rejected" not in str(report)

    file.write_text(pacs008(transfer(new_uetr(), "2")))
    assert statuses(service.as_bank(*words).json["results"]) == ["settled"]
    assert funds(service) == (-300, 0)


def test_only_listed_keys_or_local_programs_may_call(site, service, payer):
    message = pacs008(transfer(new_uetr()))
    assert payer.post(message, Origin="https://shop.example")[0] == 403
    assert payer.post(message, Host="shop.example")[0] == 403
    words = "gateway", "--agents", agents_file(site), "--listen", "0.0.0.0:0"
    assert kedge(*words, *flags_of(service, "bank")).names("--tls-cert")

    pem, key = site.dir / "tls.pem", site.dir / "tls.key"
    making = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    making += " -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*making.split(), "-out", pem, "-keyout", key], check=True, capture_output=True)
    flags = "--tls-cert", pem, "--tls-key", key, "--caller", service.new_key("core")
    gateway = Gateway(site, service, "bank", *flags)
    for caller, status, balance in (None, 403, 0), ("other", 403, 0), ("core", 200, -100):
        gateway.tls = ssl.create_default_context(cafile=pem)
        if caller:
            stem = service.office / caller
            gateway.tls.load_cert_chain(f"{stem}.pem", f"{stem}.key")
        assert (gateway.post(message)[0], funds(service)[0]) == (status, balance)


def test_no_spelling_changes_a_message_and_no_amount_is_rounded(service, payer, payee):
    message = pacs008(transfer(new_uetr(), reference="a&lt;b"))
    prefixed = re.sub("<(/?)", r"<\1p:", message).replace("xmlns", "xmlns:p")
    awkward = prefixed.replace("&lt;", "<!-- --><![CDATA[<]]>")
    assert payer.send(f"\ufeff<Envelope><AppHdr/>{awkward}</Envelope>") == ["ACSC"]
    assert payer.send(message) == ["ACSC"]
    (item,), _ = payee.inbox("payments")
    assert is_message(item, message)

    codes = {"0": "AM01", "-1": "AM12", "1e2": "AM12", "1,5": "AM12", "9" * 18: "AM02"}
    codes['1</IntrBkSttlmAmt><IntrBkSttlmAmt Ccy="EUR">2'] = "FF01"
    orders = [transfer(new_uetr(), amount) for amount in codes]
    assert payer.send(pacs008(*orders)) == [f"RJCT {code}" for code in codes.values()]
    assert payer.send(pacs008(transfer(new_uetr(), "1.5").replace("EUR", "JPY"))) == ["RJCT CH20"]
    assert "64 deep" in text(payer.post("<a>" * 100_000)[1], "AddtlInf")
    assert funds(service) == (-100, 0)
