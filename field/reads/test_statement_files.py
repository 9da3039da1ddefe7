"""The file that `kedge statement --csv` leaves."""

import csv
import os
import re
import shutil
import subprocess

from rigs.service import expect, program, require


def test_a_statement_is_synced_before_it_is_named(site):
    """Its name is in Latin-1, as an old share may have it."""
    require(shutil.which("strace"), "install strace")
    service, calls = site.service(), site.dir / "calls"
    service.pay(3)
    file = site.dir / os.fsdecode(b"m\xe4rz.csv")
    watch = ["strace", "-f", "-y", "-o", calls, "-e", "trace=/sync|rename"]
    words = ["statement", "B", "--csv", file, "--dir", service.office, "--as", "bank"]
    done = subprocess.run([*watch, program(), *words], capture_output=True, check=False)
    before, after = calls.read_text().split("rz.csv", 1)
    draft = re.findall(r'"([^"]+)"', before)[-1]
    expect(f"<{draft}>" in before and f"<{site.dir}>" in after, "two syncs", before + after)
    expect(done.returncode == 0, "exit 0", done.stderr)


def test_no_reference_runs_as_a_formula_whichever_separator_is_expected(site):
    service, file = site.service(), site.dir / "statement.csv"
    references = ["=1", "'=1", "x;=1", 'x;"=1', "x\t@1", "x\r\n+1", "x,-1", "plain; it's"]
    for reference in references:
        service.pay(1, reference)
    require(service.as_bank("statement", "B", "--csv", file).ok, "no statement")

    def rows(separator):
        with file.open(encoding="utf-8-sig", newline="") as text:
            return list(csv.reader(text, delimiter=separator))

    cells = (cell for separator in ",;\t" for row in rows(separator) for cell in row)
    live = [cell for cell in cells if cell.lstrip(' "').startswith(tuple("=+-@"))]
    expect(not live, "no formula", live)
    undone = [re.sub(r"(^|[;\t\r\n])'", r"\1", row[-1]) for row in rows(",")[2:-1]]
    expect(undone == references, "every reference to be told from the others", undone)
