"""Under a disk budget, new replicas hold the current state themselves."""

from operators import CLEAN, add_clean_machines, await_archive, kept, settle
from rig import LONG, empty, expect, kedge, require, sealed_ends, within


def test_balances_outlast_an_archive_that_ended_on_a_sealed_segment(site):
    archive = site.dir / "archive"
    service = site.service(archive=archive, disk_budget="200GB")
    service.pay(4300)
    await_archive(service)
    require(within(LONG, lambda: len(sealed_ends(archive)) == 4), "too few segments")
    service.kill()
    # As if the disaster had come before the open segment's first entries were uploaded.
    for run in archive.glob("unsealed/*.entries"):
        *_, inverted_end, start = (int(part, 16) for part in run.stem.split("-"))
        if inverted_end + start != 2**64 - 1:
            run.unlink()
    end = max(sealed_ends(archive))
    add_clean_machines(service)
    service.names = list(CLEAN)
    recovery = service.recover_as_advised()
    require(recovery.ok and recovery.json["seqno"] == end, recovery)
    service.pay(100)
    settle(service)
    before = kept(service)
    for name in CLEAN:
        backup = kedge("backup", "--data", service.data(name), "--to", site.dir / name)
        expect(backup.ok, "a backup", backup)
    service.stop()
    empty(archive)
    service.start()
    expect(kept(service) == before, "every balance", service.status(CLEAN[0]))
