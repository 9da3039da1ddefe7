"""The file that `kedge statement --csv` leaves."""

import os
import re
import shutil
import subprocess

from rig import expect, program, require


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
