"""What ordinary programs send, and how they connect."""

import http.client
import random
import socket
import ssl
import subprocess
from xml.etree import ElementTree

import pytest

from rigs.holds import add_payee, funds
from rigs.iso20022 import Gateway, new_uetr, pacs008, text, told, transfer
from rigs.service import LONG


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10_000)


def test_tls_shows_the_whole_chain_and_agrees_on_what_is_spoken(site, service):
    def issue(name, issuer, extension):
        words = "openssl req -x509 -newkey ec -pkeyopt group:P-256 -nodes -config /dev/null"
        words += f" -keyout {name}.key -out {name}.pem -subj /CN={name} -addext {extension}"
        words += f" -CA {issuer}.pem -CAkey {issuer}.key" if issuer else ""
        subprocess.run(words.split(), cwd=site.dir, check=True, capture_output=True)
        return (site.dir / f"{name}.pem").read_text()

    issue("root", None, "basicConstraints=critical,CA:true")
    middle = issue("middle", "root", "basicConstraints=critical,CA:true")
    own = issue("own", "middle", "subjectAltName=IP:127.0.0.1")
    (chain := site.dir / "chain.pem").write_text(own + middle)
    flags = "--tls-cert", chain, "--tls-key", site.dir / "own.key"
    gateway = Gateway(site, service, "bank", *flags, "--caller", service.new_key("core"))
    gateway.tls = tls = ssl.create_default_context(cafile=site.dir / "root.pem")
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    tls.load_cert_chain(service.office / "core.pem", service.office / "core.key")
    tls.set_alpn_protocols(["h2", "http/1.1"])
    plain = socket.create_connection(("127.0.0.1", gateway.port), LONG)
    with tls.wrap_socket(plain, server_hostname="127.0.0.1") as link:
        assert link.selected_alpn_protocol() == "http/1.1"
    assert gateway.send(pacs008(transfer(new_uetr()))) == ["ACSC"]


def test_a_caller_that_has_closed_its_sending_side_is_answered(site, service):
    gateway, body = Gateway(site, service, "bank"), pacs008(transfer(new_uetr())).encode()
    head = f"POST /v1/messages HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
    with socket.create_connection(("127.0.0.1", gateway.port), LONG) as link:
        link.sendall(head.encode() + body)
        link.shutdown(socket.SHUT_WR)
        with http.client.HTTPResponse(link) as reply:
            reply.begin()
            assert told(ElementTree.fromstring(reply.read())) == ["ACSC"]


def test_a_header_beside_the_document_is_told_what_it_lacks(site, service):
    status, report = Gateway(site, service, "bank").post(
        "<AppHdr/>" + pacs008(transfer(new_uetr()))
    )
    assert status == 400 and "envelope" in text(report, "AddtlInf")


def test_a_long_list_of_invoices_settles_once_and_reaches_its_payee(site, service):
    def listing(remittance):
        rest = f"<RmtInf>{remittance}</RmtInf></CdtTrfTxInf>"
        return transfer(new_uetr()).replace("</CdtTrfTxInf>", rest)

    payer, payee = (Gateway(site, service, bank) for bank in ("bank", "other"))
    draw = random.Random(1)
    invoices = listing(
        "".join(
            f"<Strd><RfrdDocInf><Nb>INV-{draw.randrange(10**24)}</Nb><RltdDt>2025-02-01</RltdDt>"
            f'</RfrdDocInf><RfrdDocAmt><RmtdAmt Ccy="EUR">{draw.randrange(10**4)}.00</RmtdAmt>'
            "</RfrdDocAmt></Strd>"
            for _ in range(200)
        )
    )
    assert payer.send(pacs008(invoices)) == payer.send(pacs008(invoices, id="m2")) == ["ACSC"]
    assert payer.send(pacs008(invoices.replace("</RmtInf>", "<Ustrd/></RmtInf>"))) == ["RJCT AM05"]
    (item,), _ = payee.inbox("payments")
    sent = ElementTree.fromstring(pacs008(invoices))
    assert ElementTree.tostring(item[0]) == ElementTree.tostring(sent)
    assert payer.send(pacs008(listing(draw.randbytes(9000).hex()))) == ["RJCT FF01"]
    assert funds(service) == (-100, 0)
