"""A gateway waits while bytes move, and gives up soon after they have stopped."""

import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

from rigs.holds import add_payee, funds
from rigs.iso20022 import Gateway, new_uetr, pacs008, text, told, transfer
from rigs.link import open_link
from rigs.service import LONG, expect, free_port, require

MEGABIT = 125_000
LINES = "<RmtInf>" + f"<Ustrd>{'x' * 125}</Ustrd>" * 25 + "</RmtInf></CdtTrfTxInf>"


def large(count):
    """It has 3.9 kB for each transfer."""
    return pacs008(*(transfer(new_uetr()).replace("</CdtTrfTxInf>", LINES) for _ in range(count)))


def one_replica(site, **settings):
    return add_payee(site.service(names=["replica1"], **settings), limit=10**9)


def test_a_large_message_is_answered_over_a_slow_link_to_the_service(site):
    service = one_replica(site, proxied=True)
    gateway = Gateway(site, service, "bank", timeout=30)
    service.slow_down(MEGABIT)
    status, report = gateway.post(large(950))
    service.slow_down()
    said = status, set(told(report))
    expect(said == (200, {"ACSC"}), "an answer", (said, text(report, "AddtlInf")))
    assert funds(service) == (-95_000, 0)


def test_a_message_may_take_long_to_arrive(site):
    gateway = Gateway(site, one_replica(site), "bank")
    link = open_link(port := free_port(), gateway.port)
    site.callback(link.close)
    link.rate, gateway.port = 10_000, port
    status, report = gateway.post(large(95))
    expect((status, set(told(report))) == (200, {"ACSC"}), "an answer", (status, report.attrib))


def test_callers_do_not_use_up_their_patience_one_after_another(site):
    """In turn, each kind would take several times `LONG`."""
    service = one_replica(site)
    rejected = pacs008(*(transfer(new_uetr(), payee="NEWBFRPP") for _ in range(100)))
    require(set(Gateway(site, service, "bank").send(rejected)) == {"RJCT RC01"}, "no rejections")
    gateway = Gateway(site, service, "bank", timeout=10)
    calls = [("/v1/inbox/holds", None)] * 100 + [("/v1/messages", rejected.encode())]
    calls += [("/v1/messages", pacs008(*(transfer(new_uetr()) for _ in range(1000))).encode())] * 16
    service.signal(SIGSTOP, "replica1")
    began = time.monotonic()
    with ThreadPoolExecutor(len(calls)) as pool:
        answers = set(pool.map(lambda it: gateway.call(*it)[0], calls))
    took = time.monotonic() - began
    service.signal(SIGCONT, "replica1")
    expect(answers == {503} and took < LONG, "503 for all, soon", (answers, took))
