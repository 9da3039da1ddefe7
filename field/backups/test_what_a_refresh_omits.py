"""`kedge backup` names whatever keeps its copy from being restored or audited."""

from rigs.disks import hold_back_runs
from rigs.guarded import pay, recover, start
from rigs.images import flip
from rigs.service import LONG, empty, expect, kedge, known_issue, require, sealed_ends, within


@known_issue("the runs are not counted", always=False)
def test_a_backup_without_the_old_ids_says_so(site):
    (archive := site.dir / "archive").mkdir()
    service, backup = start(site, archive=archive, disk_budget="500KB"), site.dir / "backup"
    data = service.data("replica2")
    pay(service, "invoice", 8000, "x" * 100)
    require(within(LONG, lambda: min(sealed_ends(data), default=0) > 4000), "nothing was dropped")
    service.kill("replica2")
    empty(data)
    hold_back_runs(site, service, "replica2")
    service.start("replica2")
    require(within(LONG, lambda: kedge("backup", "--data", data, "--to", backup).ok), "none")

    made = kedge("backup", "--data", data, "--to", backup)
    drill = service.offline("rehearse", backup)
    lacks_ids = drill.names("no new id but a UUIDv7")
    expect(not (made.ok and lacks_ids) or made.names(" ids"), "a word of the ids", made.text)


@known_issue("earlier identities' logs are not read", always=False)
def test_a_refresh_mends_or_names_a_rotten_log(site):
    service, backup = start(site), site.dir / "backup"

    def refresh():
        return kedge("backup", "--data", service.data("replica2"), "--to", backup)

    for epoch in range(2):
        pay(service, f"before{epoch}", 450)
        require(service.opens(LONG) and refresh().ok, "no backup")
        require((done := recover(service)).ok, f"recover: {done}")
    pay(service, "after", 50)
    require(service.opens(LONG) and refresh().ok, "no backup")
    require(service.offline("audit", backup).ok, "the backup is not sound")
    logs = sorted(backup.glob("ledger/*-open-*"))
    require(len(logs) > 1, "the backup has no earlier identity's log")
    rotten = logs[0]
    flip(rotten, rotten.stat().st_size // 2)

    done, audit = refresh(), service.offline("audit", backup)
    expect(audit.ok or done.names(rotten.name), "a repair, or else a warning", audit)
