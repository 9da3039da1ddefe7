"""A recovery that cannot restore finds that out before it closes a healthy service."""

from rigs.archives import archived_service, pay_into_archive
from rigs.outages import WATCH
from rigs.service import LONG, THREE, expect, known_issue, require, sealed_ends, within


@known_issue("the file that --snapshot names is first tried behind the fence", always=False)
def test_a_snapshot_that_the_replicas_lack_closes_nothing(site):
    def has_dropped(name):
        return min(sealed_ends(service.data(name)), default=0) > 500

    service, archive = archived_service(site, snapshot_every=250, disk_budget="1kB")
    pay_into_archive(service, 3000)
    require(within(LONG, lambda: all(map(has_dropped, THREE))), "no segment was dropped")
    archive.rename(site.dir / "unmounted")
    archive.mkdir(exist_ok=True)
    service.pay(1)

    flags = ["--snapshot", site.dir / f"{service.snapshot_seqno('replica1'):020}.snapshot"]
    dry_run = service.recover("--dry-run", *flags)
    recovery = service.recover(*flags) if dry_run.ok else dry_run
    expect(service.try_to_pay(seconds=WATCH), "an open service", recovery)
