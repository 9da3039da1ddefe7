"""Workers of two users share a folder, and a reader has one that it cannot write."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from kedge import Payment
from rigs.bank_programs import Desk, give_up_override, go_back_to, image_of, read_only
from rigs.holds import add_payee, funds, pay, payment
from rigs.service import expect, require

# It pays once as root, since its user may be unable to import what that takes.
WORKER = """
import contextlib, json, os, sys
from kedge import Client, OutcomeUnknown, Payment
name, user, first, shared = json.loads(sys.argv[1])
with Client(**first) as bank:
    bank.pay([Payment("bank", "other", 1000, "EUR", id=name)])
os.setgid(user)
os.setuid(user)
with Client(**shared) as bank:
    for number in range(400):
        with contextlib.suppress(OutcomeUnknown):
            (told,) = bank.pay([Payment("bank", "other", 1000, "EUR", id=f"{name}-{number}")])
            print(told.id, told.status)
"""
READER = """
import json, sys
from kedge import Client
with Client(**json.loads(sys.argv[1])) as bank:
    print(bank.payment("rejected")["status"], list(bank.transactions())[-1]["status"])
"""


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10)


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs two users")
def test_no_rejection_is_lost_among_two_users_workers(site, service):
    (top := Path(site.enter_context(tempfile.TemporaryDirectory()))).chmod(0o755)
    first, desk = (Desk(service, top / name) for name in ("first", "shared"))
    desk.dir.chmod(0o777)
    desk.certificate, desk.key = (Path(shutil.copy(it, top)) for it in (desk.certificate, desk.key))
    desk.key.chmod(0o644)
    backup, workers = image_of(service, site.dir / "backup"), []
    for at in range(4):
        given = [f"worker{at}", 61000 + at % 2, first.settings(), desk.settings()]
        words = [sys.executable, "-c", WORKER, json.dumps(given, default=str)]
        workers.append(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    told = dict(line.split() for it in workers for line in it.communicate()[0].splitlines())
    require(set(told.values()) == {"rejected"}, "no rejections")
    go_back_to(service, backup)
    desk.accept(service)
    service.operate("change-accounts", "--credit-limit", 10**9, "bank")
    with desk.client() as bank:
        bank.pay([Payment("bank", "other", 1000, "EUR", id=id) for id in told])
    expect(funds(service) == (0, 0), "nothing to settle", funds(service))


def test_a_folder_that_cannot_be_written_still_reads(site, service):
    pay(service, [payment("paid"), payment("rejected", 1000)])
    desk = Desk(service, site.dir / "desk")
    require(desk.run("balance", "bank").ok, "no balance")
    with read_only(desk.dir):
        done = [desk.run(*it, obey_modes=True) for it in (["statement", "bank"], ["transactions"])]
        said = subprocess.check_output(
            [sys.executable, "-c", READER, json.dumps(desk.settings(), default=str)],
            text=True,
            preexec_fn=give_up_override if os.geteuid() == 0 else None,
        )
    expect(all(it.ok for it in done), "both reads", done)
    assert said.split() == ["rejected"] * 2
