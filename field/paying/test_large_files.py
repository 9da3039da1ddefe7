"""A desk needs memory for its rows, and no more to report them."""

import os
import subprocess

import pytest

from rigs.desk import expect_paid, invoices, payment_file
from rigs.service import LONG, expect, program, require


@pytest.mark.parametrize("flags", [(), ("--json",)], ids=["text", "json"])
def test_a_row_takes_little_memory(site, flags):
    service = site.service(names=["replica1"], snapshot_every=200_000)

    def peak(rows):
        file = payment_file(site.dir / "day.csv", invoices(rows))
        words = "pay", "--file", file, "--batch", rows, "--timeout", LONG, "--dir", service.office
        with (results := site.dir / "results").open("w") as out:
            run = subprocess.Popen(
                [program(), *map(str, words), "--as", "bank", *flags], stdout=out
            )
        _, run.returncode, usage = os.wait4(run.pid, 0)
        require(run.returncode == 0 and results.read_text().count("settled") == rows, "not paid")
        return usage.ru_maxrss << 10

    each = (peak(230_000) - peak(30_000)) // 200_000
    expect(each < 700, "under 700 bytes for a row", each)
    expect_paid(service, 260_000)
