"""What a folder's noted rejections cost its later payments."""

import json
import subprocess
import sys

from rigs.desk import ONE, Desk, code
from rigs.service import expect, require

# A child's peak begins at its parent's, so the parent must be small.
MEASURE = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL, check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""


def kilobytes_to_pay(desk):
    require((run := desk.start("pay", *ONE)).outcome().ok, "no payment")
    return int(subprocess.check_output([sys.executable, "-c", MEASURE, *run.process.args]))


def test_a_payment_needs_no_memory_for_other_payments_rejections(site):
    desk = Desk(site, site.service(names=["replica1"]))
    typo = "--from", "A", "--to", "X", "--amount", 1, "--currency", "EUR", "--id", "typo"
    require(code(desk.pay(*typo)) == "payment_rejected", "no rejection")
    (notes,) = desk.dir.glob("*.rejected-*")
    line, before = json.dumps(json.loads(notes.read_text())), kilobytes_to_pay(desk)
    with notes.open("a") as more:
        more.writelines("\n" + line.replace("typo", f"typo{at}") for at in range(400_000))
    after = kilobytes_to_pay(desk)
    expect(after < before + 50_000, f"about {before} kB", after)
