"""`kedge lost` on the ledger that a mirror of 0.5.0 kept, in a service without keepers."""

from rigs.losses import lost, lost_after
from rigs.mirrors import await_mirror, mirrored
from rigs.service import (
    LONG,
    empty,
    expect,
    open_segment,
    release,
    require,
    within,
)


def old_service(site, **settings):
    with release("0.5.0"):
        return mirrored(site, without_keepers=True, **settings)


def test_the_unfinished_end_of_a_mirrors_log_is_named(site):
    service = old_service(site)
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
    service = old_service(site, snapshot_every=200_000)
    service.pay(1)
    after = service.seqno
    service.kill("mirror1")
    empty(service.data("mirror1"))
    with release("0.5.0"):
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
    service = old_service(site, snapshot_every=500)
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
