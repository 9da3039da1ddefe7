"""`kedge lost` on a spare that was down through one loss or two."""

import shutil
import subprocess

import pytest

from rigs.losses import give_the_certificate, lost
from rigs.operators import await_signed, loss_after
from rigs.service import LONG, THREE, empty, expect, kedge, program, require, within


def lose_since_a_backup(service, backup, reference, count):
    """Gives the seqno after which the loss was accepted. The spare stays down."""
    require(service.opens(LONG), "a node lags")
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    kept = service.paid
    service.pay(count, reference)
    await_signed(service, "spare1")
    service.stop()
    service.lose_keepers()
    for name in THREE:
        empty(service.data(name))
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*THREE)
    require((recovery := service.recover_as_advised()).ok, recovery)
    service.paid, service.seqno = kept, 0
    return loss_after(recovery)


@pytest.mark.parametrize("flags", [(), ("--nothing-kept",)], ids=["by_the_note", "on_trust"])
def test_a_second_loss_does_not_list_the_first_again(site, flags):
    service = site.service(names=[*THREE, "spare1"])
    data = service.data("spare1")
    service.pay(100)
    lose_since_a_backup(service, site.dir / "monday", "monday", 700)
    give_the_certificate(service, "spare1")
    service.pay(300, "again")
    require(within(LONG, lambda: lost(data)[1] == 700), "the first loss is not listed")

    after = lose_since_a_backup(service, site.dir / "tuesday", "tuesday", 20)
    done, _ = lost(data, "--after", after, *flags)
    references = [
        it.get("reference") for it in done.json["transactions"] if it["kind"] == "payment"
    ]
    expect(references.count("monday") == 0, "none of the first loss", references.count("monday"))
    assert references.count("tuesday") == 20 and len(done.json["earlier"]) == 1


def test_only_a_recovery_shows_that_the_operators_accepted_a_loss(site):
    service = site.service(names=[*THREE, "spare1"])

    def claims(*flags):
        words = ["lost", "--data", service.data("spare1"), "--after", *map(str, flags)]
        text = subprocess.run([program(), *words], capture_output=True, text=True, check=False)
        (branch,) = kedge(*words).json["branches"]
        return branch["accepted"], "operators accepted" in text.stdout + text.stderr

    service.pay(10)
    await_signed(service, "spare1")
    for claimed in claims(1), claims(1, "--nothing-kept"):
        expect(claimed == (None, False), "no word of an acceptance", claimed)
    claimed = claims(lose_since_a_backup(service, site.dir / "backup", "lost", 10))
    expect(claimed == (True, True), "the acceptance", claimed)
