"""Returns and recalls are true to their originals, and a rejection uses up nothing else."""

import base64
import hashlib
import time

import pytest

from rigs.clocks import clocks_off_by
from rigs.holds import add_payee, answer, funds, pay, payment, statuses
from rigs.iso20022 import (
    BANK,
    OTHER,
    Gateway,
    agents_file,
    camt056,
    new_uetr,
    pacs004,
    pacs008,
    text,
    transfer,
)
from rigs.reads import lose_segment_of
from rigs.service import EXEMPT, LONG, require, within

OWN = f"agent,bank,account,currency\n{BANK},bank,A,EUR\n{OTHER},bank,B,EUR\n"


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"], snapshot_every=100), limit=10**6)


@pytest.fixture
def banks(site, service):
    return [Gateway(site, service, bank) for bank in ("bank", "other")]


def paid_by(payer):
    require(payer.send(pacs008(transfer(uetr := new_uetr()))) == ["ACSC"], "the transfer")
    return uetr


def stating(message, reference="invoice", amount="1"):
    id = f"<OrgnlEndToEndId>{reference}</OrgnlEndToEndId><OrgnlUETR>"
    amount = f'</OrgnlUETR><OrgnlIntrBkSttlmAmt Ccy="EUR">{amount}</OrgnlIntrBkSttlmAmt>'
    return message.replace("<OrgnlUETR>", id).replace("</OrgnlUETR>", amount)


def test_what_misstates_its_original_is_not_passed_on(service, banks):
    (payer, payee), uetr = banks, paid_by(banks[0])
    for id, wrong in enumerate([{"reference": "another"}, {"amount": "0.7"}, {"amount": "0"}]):
        assert payer.post(stating(camt056(uetr), **wrong))[0] == 400
        assert payee.send(stating(pacs004(uetr, "0.7", id), **wrong)) == ["RJCT AM09"]
    assert payer.post(stating(camt056(uetr)))[0] == 200
    assert [text(it, "OrgnlIntrBkSttlmAmt") for it in payee.inbox("recalls")[0]] == ["1"]
    for id in "ab":
        assert payee.send(stating(pacs004(uetr, "0.5", id))) == ["ACSC"]

    uetr = paid_by(payer)
    message = stating(pacs004(uetr, "0.7", "r1"), amount="0.7")
    id = f"{uetr}-return-{hashlib.sha256(b'r1').hexdigest()[:20]}"
    back = {"from": "other", "to": "bank", "returns": {"bank": "bank", "id": uetr}}
    back = payment(id, 70, attachment=base64.b64encode(message.encode()).decode(), **back)
    require(statuses(pay(service, [back], "other")) == ["settled"], "the return as JSON")
    items, _ = payer.inbox("payments")
    assert [text(it, "OrgnlIntrBkSttlmAmt") for it in items] == ["1", "1", None]
    assert (text(items[2], "Ntry/Amt"), text(items[2], "UETR")) == ("0.70", uetr)


def test_a_page_ends_before_a_return_whose_original_cannot_be_read(site, service, banks):
    payer, payee = banks
    service.pay(250)
    original = answer(service, f"/v1/payments/{(uetr := paid_by(payer))}", caller="bank")["seqno"]
    service.pay(750)
    require(within(LONG, lambda: service.snapshot_seqno("replica1") >= service.seqno), "a snapshot")
    _, cursor = payer.inbox("payments")
    for part in "r1", "r2":
        require(payee.send(pacs004(uetr, "0.3", part)) == ["ACSC"], "a part")
    service.stop()
    lose_segment_of(service, original)
    service.start()
    service.pay(1)
    hasty = Gateway(site, service, "bank", timeout=3)

    def first_page():
        status, page = hasty.call(f"/v1/inbox/payments?cursor={cursor}")
        return status == 200 and [page]

    (page,) = within(LONG, first_page)
    assert [text(it, "RtrId") for it in page] == ["r1"]
    assert hasty.call(f"/v1/inbox/payments?cursor={page.get('cursor')}")[0] == 503


def test_rejected_tries_use_up_no_part_of_a_return(service, banks):
    (payer, payee), uetr = banks, paid_by(banks[0])
    require(payee.send(pacs004(uetr, "0.4", "first")) == ["ACSC"], "the first part")
    service.operate("change-accounts", "other", "--freeze")
    for number in range(100):
        assert payee.send(pacs004(uetr, "0.6", number)) == ["RJCT AC06"]
    service.operate("change-accounts", "other", "--unfreeze")
    assert payee.send(pacs004(uetr, "0.6", "second")) == ["ACSC"]
    assert funds(service) == (0, 0)
    assert len(payer.inbox("payments")[0]) == 2


def test_a_recall_that_met_a_freeze_is_delivered_once_after_it(service, banks):
    (payer, payee), recall = banks, camt056(paid_by(banks[0]))
    service.operate("change-accounts", "other", "--freeze")
    assert [text(payer.post(recall)[1], "Rsn/Cd") for _ in range(2)] == ["AC06"] * 2
    service.operate("change-accounts", "other", "--unfreeze")
    assert [text(payer.post(recall)[1], "GrpSts") for _ in range(2)] == ["RCVD"] * 2
    assert [text(it, "Rsn/Cd") for it in payee.inbox("recalls")[0]] == ["DUPL"]


def test_a_transfer_for_the_open_business_date_is_not_early(site):
    def dated(day):
        given = f"<IntrBkSttlmDt>{day}</IntrBkSttlmDt><ChrgBr>"
        return pacs008(transfer(new_uetr()).replace("<ChrgBr>", given))

    # It is 17:30 in Tokyo, and the next date has begun in no time zone.
    with clocks_off_by(f"-{int((time.time() - 8.5 * 3600) % 86400)}"):
        settings = {"day_ends": "17:00", "time_zone": "Asia/Tokyo", **EXEMPT}
        service = site.service(names=["replica1"], **settings)
        service.pay(1)
        day, payer = answer(service, "/v1/day")["date"], Gateway(site, service, "bank", agents=OWN)
        assert payer.send(dated(day)) == ["ACSC"]
        assert payer.send(dated("2999-01-01")) == ["RJCT DT01"]
        (file := site.dir / "message.xml").write_text(dated(day))
        words = "pay", "--file", file, "--agents", agents_file(site, OWN), "--timeout", LONG
        assert (done := service.as_bank(*words)).ok, done
