"""Whose decision a copy of an operator's folder is."""

import shutil

import pytest

from rigs.bank_programs import APPROVALS, Desk, go_back_to, image_of
from rigs.operators import copy_office
from rigs.service import LONG, expect, kedge, require


def copy_of(folder):
    return shutil.copytree(folder, folder.with_suffix(".again"))


@pytest.mark.parametrize("by", ["command", "python"])
@pytest.mark.parametrize("how", ["recovered here", "accepted here"])
def test_a_copy_of_an_operators_folder_accepts_no_loss(site, how, by):
    service = site.service()
    service.operate("balance", "B")
    office = service.office if how == "recovered here" else copy_office(service, "second")
    desk, backup = Desk(service, site.dir / "desk"), image_of(service, site.dir / "backup")
    require(desk.pay("command") == "settled", "no payment")
    go_back_to(service, backup)
    identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    if how == "accepted here":
        require(kedge("follow", "--once", "--accept", identity, "--dir", office).ok, "accept")
    require(kedge("balance", "B", "--dir", office, "--timeout", LONG).ok, "the operator is halted")
    shutil.copytree(office, desk.dir, ignore=shutil.ignore_patterns("nodes"), dirs_exist_ok=True)
    expect((said := desk.pay(by)) == "loss_accepted", "a halt", said)
    desk.accept(service)
    assert desk.pay(by) == "settled"


@pytest.mark.parametrize("first", ["nobody", "operator2", "bank"])
def test_operators_work_in_a_copy_of_their_folder(site, first):
    service = site.service(**APPROVALS)
    service.operate("balance", "B")
    backup = image_of(service, site.dir / "backup")
    service.pay(1)
    go_back_to(service, backup)
    service.operate("balance", "B")
    copy = copy_office(service, "copy")
    words = "balance", "B", "--dir", copy, "--timeout", LONG
    key = copy / "operators/operator2"
    flags = {
        "nobody": (),
        "bank": ("--as", "bank"),
        "operator2": ("--cert", f"{key}.pem", "--key", f"{key}.key"),
    }
    one, two = kedge(*words, *flags[first]), kedge(*words)
    expect(
        one.ok == (first != "bank") and two.ok,
        "the operators' commands to work",
        (str(one), str(two)),
    )
    identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    require(kedge("follow", "--once", "--accept", identity, "--dir", copy).ok, "accept")
    assert (done := kedge(*words, *flags["bank"])).ok, done
    done = kedge("balance", "B", "--dir", copy_of(copy), "--timeout", LONG, *flags["bank"])
    expect(done.names("loss_accepted"), "a halt in the copy's copy", done)
