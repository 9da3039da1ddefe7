"""Messages at the limits, and what a new MsgId does to them."""

import os
from pathlib import Path

import pytest

from rigs.holds import add_payee, funds
from rigs.iso20022 import (
    BANK,
    OTHER,
    Gateway,
    agents,
    document,
    new_uetr,
    pacs004,
    pacs008,
    text,
    transfer,
)
from rigs.service import expect, require


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10_000)


def transfer_of_size(size):
    bare = transfer(new_uetr())
    return bare.replace("A shop", "A shop" + "x" * (size - len(pacs008(bare).encode())))


def test_the_limits_are_exact_and_a_pacs009_pays(site, service):
    payer = Gateway(site, service, "bank")
    assert payer.send(pacs008(transfer_of_size(65536))) == ["ACSC"]
    assert payer.send(pacs008(transfer_of_size(65537))) == ["RJCT FF01"]
    many = [
        f"<CdtTrfTxInf><PmtId><EndToEndId>e</EndToEndId><UETR>{new_uetr()}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">0.01</IntrBkSttlmAmt>{agents(Dbtr=BANK, Cdtr=OTHER)}'
        "</CdtTrfTxInf>"
        for _ in range(1001)
    ]
    status, report = payer.post(document("pacs.009.001.08", "FICdtTrf", many))
    assert (status, text(report, "Rsn/Cd")) == (400, "AM18")
    assert payer.send(document("pacs.009.001.08", "FICdtTrf", many[1:])) == ["ACSC"] * 1000
    assert funds(service) == (-1100, 0)


def test_the_largest_transfer_is_known_under_a_longer_msgid(site, service):
    payer, largest = Gateway(site, service, "bank"), transfer_of_size(65536)
    for id in "m1", "m2":
        require(payer.send(pacs008(largest, id=id)) == ["ACSC"], "it did not settle")
    again = payer.send(pacs008(largest, id="m10"))
    expect(again == ["ACSC"], "ACSC for a settled transfer", again)


@pytest.mark.parametrize(("amount", "kept", "told"), [("1", 0, "ACSC"), ("0.4", 60, "AM05")])
def test_a_return_with_no_id_is_paid_once_under_a_new_msgid(site, service, amount, kept, told):
    """A part may as well be a second one, so it gets no status."""
    payer, payee = Gateway(site, service, "bank"), Gateway(site, service, "other")
    require(payer.send(pacs008(transfer(uetr := new_uetr()))) == ["ACSC"], "it did not settle")
    back = pacs004(uetr, amount, "r1").replace("<RtrId>r1</RtrId>", "")
    require(payee.send(back) == payee.send(back) == ["ACSC"], "it was not returned")
    again = payee.send(back.replace(">m1<", ">m2<"))
    require(funds(service) == (-kept, 0), "it was returned twice")
    expect(again == [told], told, again)


def seconds_of_work(process):
    ticks = Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize(
    ("before", "shared"),
    [
        ("</FIToFICstmrCdtTrf>", f"<SplmtryData><Envlp>{'x' * (3 << 20)}</Envlp></SplmtryData>"),
        ("</GrpHdr>", "<!---->" * 450_000),
    ],
    ids=["data", "comments"],
)
def test_what_the_transfers_share_is_read_once(site, service, before, shared):
    gateway = Gateway(site, service, "bank")

    def work(count, shared):
        message = pacs008(*(transfer(new_uetr(), payee="NEWBFRPP") for _ in range(count)))
        began = seconds_of_work(gateway.process)
        said = gateway.send(message.replace(before, shared + before))
        require([it[:4] for it in said] == ["RJCT"] * count, said)
        return seconds_of_work(gateway.process) - began

    apart, together = work(1, shared) + work(1000, ""), work(1000, shared)
    expect(together < 3 * apart + 0.5, f"about {apart} s of work", together)
