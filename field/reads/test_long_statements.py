"""Statements that take many pages."""

import csv
import subprocess

from kedge import Client, Payment
from rigs.service import expect, program, require

ROWS, REFERENCE = 12_000, "x" * 1000


def test_a_statement_of_many_pages_is_the_same_in_every_form(site):
    """Its 12 MB go through a temporary file before they are printed."""
    service = site.service(snapshot_every=200_000)
    urls = [f"https://127.0.0.1:{port}" for port in service.ports_of(*service.replicas)]
    files = {"certificate": "banks/bank.pem", "key": "banks/bank.key", "identity": "service.pem"}
    with Client(urls, **{key: service.office / name for key, name in files.items()}) as bank:
        for _ in range(ROWS // 500):
            bank.pay([Payment("A", "B", 1, "EUR", REFERENCE)] * 500)
        streamed = bank.stream_statement("B").movements
        wanted = [(it.seqno, it.balance, it.reference) for it in streamed]
    require([row[1] for row in wanted] == [*range(1, ROWS + 1)], "Python's statement is another")

    listed = service.as_bank("statement", "B").json["movements"]
    command = [program(), "statement", "B", "--dir", service.office]
    printed = subprocess.check_output(command, text=True).splitlines()[4:-1]
    require(service.as_bank("statement", "B", "--csv", site.dir / "B.csv").ok, "no file")
    saved = list(csv.reader((site.dir / "B.csv").read_text().splitlines()))[2:-1]
    forms = {
        "JSON": [(it["seqno"], it["balance"], it["reference"]) for it in listed],
        "text": [(int(it[1]), int(it[5]), it[6]) for it in map(str.split, printed)],
        "CSV": [(int(it[1]), int(it[5]), it[6]) for it in saved],
    }
    for name, rows in forms.items():
        expect(rows == wanted, f"the same {ROWS} rows in {name}", len(rows))
