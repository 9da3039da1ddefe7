"""`kedge balance --low --wait` lasts until an account runs low, and then says so."""

import subprocess

from rigs.guarded import start
from rigs.holds import answer, statuses
from rigs.service import LONG, THREE, expect, known_issue, program, require, within

LIMIT, PATIENCE = 10**9, 10


def watch(site, service, timeout):
    """Returns once it has read the account."""
    words = "balance", "A", "--low", "1000", "--wait", "--timeout", str(timeout)
    command = [program(), "--json", *words, "--dir", service.office, "--as", "bank"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    site.enter_context(process)
    site.callback(process.kill)
    notes = service.office.glob
    require(within(LONG, lambda: any(notes("**/*.seen")) or process.poll()), "it has read nothing")
    return process


@known_issue("the watch gives up after the command's timeout", always=False)
def test_it_outlasts_an_outage(site):
    service = start(site)
    process = watch(site, service, timeout=3)
    service.kill(*THREE)
    expect(not within(PATIENCE, process.poll), "it to wait", f"exit {process.poll()}")


@known_issue("the watch looks at the balance, and not at what led to it", always=False)
def test_it_sees_a_dip_within_one_request(site):
    service = start(site)
    process = watch(site, service, timeout=LONG)
    rows = ("A", "B", LIMIT), ("A", "B", 500), ("B", "A", LIMIT)
    payments = [
        {"id": f"row{place}", "from": payer, "to": payee, "amount": amount, "currency": "EUR"}
        for place, (payer, payee, amount) in enumerate(rows)
    ]
    results = answer(service, "/v1/payments", {"payments": payments}, "bank")["results"]
    require(statuses(results) == ["settled", "insufficient_funds", "settled"], results)
    expect(within(PATIENCE, process.poll), "it to end", "no word")
    expect("funds_low" in (said := process.stdout.read()), "funds_low", said)
