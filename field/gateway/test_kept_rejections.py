"""One large file of rejected rows costs its folder no other rejection."""

import os
import time

import pytest

from rigs.bank_programs import Desk, go_back_to, image_of
from rigs.holds import add_payee
from rigs.iso20022 import AGENTS, Gateway, new_uetr, pacs008, transfer
from rigs.service import expect, require

NEW = "NEWBFRPP"


@pytest.mark.parametrize("rows", [10, 200_000])
def test_a_rejection_outlasts_a_rejected_file_and_a_loss(site, rows):
    service = add_payee(site.service(names=["replica1"], snapshot_every=200_000), limit=10**6)
    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    gateway = Gateway(site, service, "bank", "--identity", desk.identity)
    message = pacs008(transfer(new_uetr(), payee=NEW))
    require(gateway.send(message) == ["RJCT RC01"], "the rejection")
    gateway.kill()
    lines = "".join(f"bank,typo,1,EUR,invoice {at}\n" for at in range(rows))
    (file := site.dir / "day.csv").write_text("from,to,amount,currency,reference\n" + lines)
    require(desk.run("pay", "--file", file, "--batch", "day").names("were rejected"), "the file")
    go_back_to(service, backup)
    desk.accept(service)
    mended = Gateway(site, service, "bank", agents=f"{AGENTS}{NEW},other,other,EUR,\n")
    expect((said := mended.send(message)) == ["RJCT DS02"], "it to stay rejected", said)


@pytest.mark.parametrize(("days", "is_kept"), [(6, True), (8, False)])
def test_a_full_file_displaces_only_notes_of_over_a_week_ago(site, days, is_kept):
    desk = Desk(add_payee(site.service(names=["replica1"]), limit=1), site.dir / "desk")

    def have_rejected(id):
        row = "--from", "bank", "--to", "other", "--amount", 2, "--currency", "EUR", "--id", id
        require((done := desk.run("pay", *row)).names("were rejected"), done)

    def fill():
        with notes.open("a") as file:
            file.write("\n" + " " * (16 << 20))

    have_rejected("first")
    (notes,) = desk.dir.glob("*.rejected-*")
    fill()
    have_rejected("second")
    os.utime(f"{notes}.old", (time.time() - days * 86400,) * 2)
    fill()
    have_rejected("third")
    kept = "".join(it.read_text() for it in desk.dir.glob("*.rejected-*"))
    assert ('"id":"first"' in kept, '"id":"third"' in kept) == (is_kept, True)
