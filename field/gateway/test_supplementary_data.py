"""A transfer that has settled is never answered RJCT, whatever it carries."""

import pytest

from rigs.holds import add_payee, funds
from rigs.iso20022 import NAMESPACE, Gateway, new_uetr, pacs008, text, transfer
from rigs.service import expect, require

MANY = " ".join(f'x:a{at}="1"' for at in range(40))
NESTED = '<x:E x:a="1" x:b="1" x:c="1" x:d="1">' * 8 + "</x:E>" * 8
# Each is within a message's limits on tags, and its copy is not.
GROWING = {
    "attributes": f'<x:E xmlns:x="urn:x" {MANY}/>',
    "levels": f'<x:E xmlns:x="urn:x">{NESTED}</x:E>',
    "apostrophes": '<E note="' + "'" * 700 + '"/>',
}


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=1000)


def carrying(message, data, before):
    return message.replace(before, f"<SplmtryData><Envlp>{data}</Envlp></SplmtryData>{before}")


def test_a_transfer_whose_copy_grows_is_known_again_and_passed_on(site, service):
    payer, payee = Gateway(site, service, "bank"), Gateway(site, service, "other")
    for name, data in GROWING.items():
        for before in "</CdtTrfTxInf>", "</FIToFICstmrCdtTrf>":
            one = transfer(new_uetr())
            first, again = (carrying(pacs008(one, id=id), data, before) for id in ("m1", "m2"))
            require(payer.send(first) == ["ACSC"], "the payment")
            said = payer.send(again) + payer.send(first)
            expect(said == ["ACSC"] * 2, "its present status", (name, before, said))
    items, _ = payee.inbox("payments")
    assert [text(it, "MsgId") for it in items] == ["m1"] * 6
    assert funds(service) == (-600, 0)


def test_a_transfer_whose_copy_reads_otherwise_is_not_paid(site, service):
    payer, one = Gateway(site, service, "bank"), transfer(new_uetr())

    def in_two_namespaces(id):
        swifts = pacs008(one, id=id).replace(NAMESPACE, "urn:swift:xsd:")
        return carrying(swifts, f'<E xmlns="{NAMESPACE}pacs.008.001.08"/>', "</CdtTrfTxInf>")

    said = payer.send(in_two_namespaces("m1")) + payer.send(in_two_namespaces("m2"))
    assert (said, funds(service)) == (["RJCT FF01"] * 2, (0, 0))
