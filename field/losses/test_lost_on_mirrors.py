"""`kedge lost` on a mirror, whose log may have gaps and hold several losses."""

import shutil
import subprocess

import pytest

from rigs.losses import lost, lost_after
from rigs.mirrors import await_mirror, mirrored
from rigs.operators import loss_after
from rigs.service import (
    LONG,
    THREE,
    empty,
    expect,
    kedge,
    open_segment,
    program,
    require,
    within,
)


def lose_since_a_backup(service, backup, reference, count):
    """Gives the seqno after which the loss was accepted. The mirror stays down."""
    require(service.opens(LONG), "a node lags")
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    kept = service.paid
    service.pay(count, reference)
    await_mirror(service)
    service.stop()
    for name in THREE:
        empty(service.data(name))
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*THREE)
    require((recovery := service.recover_as_advised()).ok, recovery)
    service.paid, service.seqno = kept, 0
    return loss_after(recovery)


@pytest.mark.parametrize("flags", [(), ("--nothing-kept",)], ids=["by_the_note", "on_trust"])
def test_a_second_loss_does_not_list_the_first_again(site, flags):
    service = mirrored(site)
    data = service.data("mirror1")
    service.pay(100)
    lose_since_a_backup(service, site.dir / "monday", "monday", 700)
    shutil.copy(service.identity, service.node("mirror1") / "service.pem")
    service.start("mirror1")
    service.pay(300, "again")
    require(within(LONG, lambda: lost(data)[1] == 700), "the first loss is not listed")
    after = lose_since_a_backup(service, site.dir / "tuesday", "tuesday", 20)

    done, _ = lost(data, "--after", after, *flags)
    references = [
        it.get("reference") for it in done.json["transactions"] if it["kind"] == "payment"
    ]
    expect(references.count("monday") == 0, "none of the first loss", references.count("monday"))
    assert references.count("tuesday") == 20 and len(done.json["earlier"]) == 1


def test_the_unfinished_end_of_a_mirrors_log_is_named(site):
    service = mirrored(site)
    service.pay(1)
    after = service.seqno
    service.pay(5)
    await_mirror(service)
    require(within(LONG, (service.data("mirror1") / "known").exists), "it has noted nothing")
    require(within(LONG, lambda: lost(service.data("mirror1"))[0].ok), "the log was not compared")
    service.stop()
    segment = open_segment(service.data("mirror1"))
    content = segment.read_bytes()
    segment.write_bytes(content[: content.rindex(b"EUR")])
    done, listed = lost_after(service.data("mirror1"), after)
    expect(not done.ok and listed == 0, "a failure", done)
    expect((done := lost(service.data("mirror1"))[0]).ok, "nothing to be set aside", done)


def test_a_mirror_that_has_synced_nothing_is_known_for_one(site):
    service = mirrored(site, snapshot_every=200_000)
    service.pay(1)
    after = service.seqno
    service.kill("mirror1")
    empty(service.data("mirror1"))
    service.start("mirror1")
    service.pay(5)
    await_mirror(service)
    service.kill("mirror1")
    # On a busy disk this note is still being synced.
    (service.data("mirror1") / "known").unlink(missing_ok=True)
    done, listed = lost_after(service.data("mirror1"), after)
    committed = [row["committed"] for row in done.json["transactions"]]
    expect(listed == 5 and all(committed), "five that were committed", committed)


def test_a_mirror_whose_newest_file_is_missing_does_not_pass_for_whole(site):
    service = mirrored(site, snapshot_every=500)
    service.pay(1)
    after, data = service.seqno, service.data("mirror1")
    service.pay(1300)
    await_mirror(service)
    service.stop()
    done, listed = lost_after(data, after)
    require(done.ok and listed == 1300, done)
    open_segment(data).unlink()
    done, listed = lost_after(data, after)
    expect(not done.ok and done.names("once reached"), "a failure", f"{listed} payments, {done}")


def test_only_a_recovery_shows_that_the_operators_accepted_a_loss(site):
    service = mirrored(site)

    def claims(*flags):
        words = ["lost", "--data", service.data("mirror1"), "--after", *map(str, flags)]
        text = subprocess.run([program(), *words], capture_output=True, text=True, check=False)
        (branch,) = kedge(*words).json["branches"]
        return branch["accepted"], "operators accepted" in text.stdout + text.stderr

    service.pay(10)
    await_mirror(service)
    for claimed in claims(1), claims(1, "--nothing-kept"):
        expect(claimed == (None, False), "no word of an acceptance", claimed)
    claimed = claims(lose_since_a_backup(service, site.dir / "backup", "lost", 10))
    expect(claimed == (True, True), "the acceptance", claimed)
