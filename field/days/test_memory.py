"""A start takes memory for the blocks that it executes, and not for a day's totals with each."""

from pathlib import Path

from rigs.holds import answer
from rigs.service import expect, require

BANKS = [f"bank{number}" for number in range(14)]
CURRENCIES = [f"C{number:02}" for number in range(60)]


def peak(service, name):
    status = Path(f"/proc/{service.processes[name].pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def test_a_start_after_a_quiet_hour_does_not_copy_the_days_totals_for_each_block(site):
    """The totals take about 0.6 MiB, so a copy for each of the blocks would take 300."""
    service = site.service(names=["replica1"], snapshot_every=200_000)
    added = [{"add_bank": {"name": bank, "key": service.new_key(bank)}} for bank in BANKS]
    answer(service, "/v1/directory", {"changes": added})
    accounts = [
        {"id": f"{bank}-{it}", "bank": bank, "currency": it, "credit_limit": 100}
        for bank in BANKS
        for it in CURRENCIES
    ]
    answer(service, "/v1/accounts", {"accounts": accounts})
    for bank in BANKS:
        payments = [
            {"from": f"{bank}-{it}", "to": f"{payee}-{it}", "amount": 1, "currency": it}
            for payee in BANKS
            for it in CURRENCIES
            if payee != bank
        ]
        request = {"channel": "all", "sequence": 1, "payments": payments}
        answer(service, "/v1/payments", request, bank)
    for number in range(500):
        bank, payee, it = BANKS[number % 14], BANKS[(number + 1) % 14], CURRENCIES[number % 60]
        one = {"from": f"{bank}-{it}", "to": f"{payee}-{it}", "amount": 1, "currency": it}
        answer(service, "/v1/payments", {"payments": [{"id": str(number), **one}]}, bank)
    positions = answer(service, "/v1/day/positions")["positions"]
    before = {name: peak(service, name) for name in service.names}

    service.kill()
    service.start()
    service.pay(1)
    require(service.opens(), "a node does not open")
    grown = {name: peak(service, name) - before[name] for name in service.names}
    expect(max(grown.values()) < 100, "no peak to grow by 100 MiB", grown)
    assert answer(service, "/v1/day/positions")["positions"] == positions
