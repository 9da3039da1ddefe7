"""Two banks pay each other while their gateways are killed and every replica is destroyed."""

import http.client
import random
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from threading import Event
from xml.etree import ElementTree

from rigs.disasters import approval_of, kept_service, lose_everything
from rigs.holds import add_payee, ledger
from rigs.iso20022 import (
    BANK,
    OTHER,
    Gateway,
    flags_of,
    new_uetr,
    pacs002,
    pacs008,
    text,
    told,
    transfer,
)
from rigs.service import LONG, kedge, within

BICS = {"bank": BANK, "other": OTHER}
WAYS = [("bank", "other"), ("other", "bank")]


def test_each_message_settles_once_and_both_statements_agree(site):
    service = add_payee(kept_service(site), limit=10**9)
    gateways = {bank: [Gateway(site, service, bank) for _ in range(2)] for bank in BICS}
    paid, stop, abandon = {}, Event(), Event()

    def deliver(bank, message):
        while not abandon.is_set():
            try:
                status, report = random.choice(gateways[bank]).post(message)
                if status != 503:
                    return told(report)
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.02)

    def trade(payer, payee):
        while not stop.is_set():
            uetr, cents, branch = new_uetr(), random.randint(1, 999), random.choice(["", "INS"])
            order = transfer(uetr, Decimal(cents) / 100, BICS[payer], BICS[payee] + branch)
            assert deliver(payer, pacs008(order)) == ["PDNG" if branch else "ACSC"]
            if branch:
                assert deliver(payee, pacs002(uetr, "ACCP", BICS[payer])) == ["ACSC"]
            assert deliver(payer, pacs008(order)) == ["ACSC"]
            paid[uetr] = payer, cents

    def kill_gateways(traders):
        for _ in range(6):
            goal = len(paid) + 4
            within(LONG, lambda goal=goal: len(paid) >= goal or any(it.done() for it in traders))
            assert len(paid) >= goal, [it.exception() for it in traders if it.done()]
            random.choice(gateways[random.choice(list(BICS))]).replace()

    with ThreadPoolExecutor(4) as pool:
        try:
            traders = [pool.submit(trade, *way) for way in WAYS * 2]
            kill_gateways(traders)
            lose_everything(service)
            recovery = service.recover(*approval_of(service))
            assert recovery.json.get("completeness") == "keepers", recovery
            kill_gateways(traders)
            stop.set()
            for trader in traders:
                trader.result(2 * LONG)
        finally:
            abandon.set()

    settled = [it for it in ledger(service) if it["status"] == "settled" and it["from"] in BICS]
    assert sorted((it["id"], (it["from"], it["amount"])) for it in settled) == sorted(paid.items())
    for bank in BICS:
        words = "statement", bank, "--camt053", (file := site.dir / f"{bank}.xml")
        assert kedge(*words, "--timeout", LONG, *flags_of(service, bank)).ok
        statement = ElementTree.parse(file)
        due = {uetr: -cents if payer == bank else cents for uetr, (payer, cents) in paid.items()}
        entries = [(text(it, "UETR"), signed(it)) for it in statement.iterfind(".//{*}Ntry")]
        assert sorted(entries) == sorted(due.items())
        assert list(map(signed, statement.iterfind(".//{*}Bal"))) == [0, sum(due.values())]


def signed(entry):
    return Decimal(text(entry, "Amt")) * {"CRDT": 100, "DBIT": -100}[text(entry, "CdtDbtInd")]
