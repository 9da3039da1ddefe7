"""A status, a drill and an audit claim what holds: no more, and no less."""

import json
import shutil
from contextlib import closing

import pytest

from rigs.disks import hang_disks, mend_disks, use_faulty_disks
from rigs.service import LONG, THREE, expect, kedge, require, sealed_ends, within

ONE = ["replica1"]


def back_up(service, folder):
    data = service.data("replica1")
    require(within(LONG, lambda: any(data.glob("snapshots/*.snapshot"))), "no snapshot")
    done = kedge("backup", "--data", data, "--to", folder)
    require(done.ok, done)
    return folder


def test_a_copy_that_lacks_older_segments_fails_the_drill(site):
    service = site.service(names=ONE, snapshot_every=250)
    service.pay(5000)
    require(within(LONG, lambda: service.snapshot_seqno("replica1") > 4000), "snapshot")
    backup = back_up(service, site.dir / "backup")
    require(service.offline("rehearse", backup).ok, "the whole backup fails")
    sorted(backup.glob("ledger/*"))[1].unlink()
    drill = service.offline("rehearse", backup)
    expect(not drill.ok, "a refusal", drill)
    (backup / "reach").unlink()
    drill = service.offline("rehearse", backup)
    expect(not drill.ok, "a refusal with no note either", drill)


def test_an_audit_reads_the_ranges_and_every_note(site):
    service = site.service(names=ONE)
    service.pay(1500)
    backup = back_up(service, site.dir / "backup")
    (backup / "ranges").mkdir(exist_ok=True)
    for name in f"ranges/{1000:020}-{1:020}", "verified":
        (backup / name).write_bytes(bytes(100))
        audit = service.offline("audit", backup)
        expect(not audit.ok and audit.names(name), f"a refusal of {name}", audit)
        (backup / name).unlink()


def test_an_audit_since_an_earlier_one_goes_back_to_a_loss(site):
    service = site.service(names=ONE, snapshot_every=500)
    data = service.data("replica1")
    service.pay(750)
    backup = back_up(service, site.dir / "backup")
    service.pay(2500)
    service.restore(backup)
    reached = service.seqno
    require((recovery := service.recover_as_advised()).ok, "no recovery")
    service.pay(3500)
    require(within(LONG, lambda: max(sealed_ends(data)) > reached), "not sealed")
    service.stop()

    def audit(*flags):
        return kedge("audit", "--data", data, "--identity", service.identity, "--since", *flags)

    first = audit(reached).json["first"]
    expect(first < 800, "an audit of all that took the lost seqnos", f"one from {first}")
    first = audit(reached, "--since-identity", recovery.json["fingerprint"]).json["first"]
    expect(first > 800, "no second audit of those", f"one from {first}")


def test_an_audit_since_one_of_an_abandoned_identity_checks_everything(site):
    service = site.service(names=ONE, snapshot_every=500)
    data = service.data("replica1")
    service.pay(750)
    backup = back_up(service, site.dir / "backup")
    founding = shutil.copy(service.identity, site.dir / "founding.pem")
    service.pay(1500)
    require(service.recover().ok, "no first recovery")
    service.pay(250)
    last = service.offline("audit", back_up(service, site.dir / "audited")).json
    service.restore(backup)
    require((recovery := service.recover_as_advised("--identity", founding)).ok, recovery)
    service.pay(3000)
    require(within(LONG, lambda: max(sealed_ends(data)) > last["seqno"]), "not sealed")
    service.stop()
    since = "--since", last["seqno"], "--since-identity", last["fingerprint"]
    done = kedge("audit", "--data", data, "--identity", service.identity, *since)
    require(done.ok and done.json["epoch"] == last["epoch"], f"another epoch: {done}")
    expect(done.json["first"] == 1, "a whole audit", f"one from {done.json['first']}")


def test_an_audit_since_a_seqno_beyond_the_end_says_so(site):
    service = site.service(names=ONE, snapshot_every=500)
    service.pay(750)
    backup = back_up(service, site.dir / "backup")
    end = service.offline("audit", backup).json["seqno"]
    for since in end, end + 1:
        done = kedge("audit", "--data", backup, "--identity", service.identity, "--since", since)
        expect(done.names("history_incomplete") == (since > end), "a warning beyond it", done.text)
        expect(done.ok and (since == end or done.names(since)), f"seqno {since}", done.text)


@pytest.mark.parametrize("name", ["notices", "mirrors", "kedge-archive-ended-00"])
def test_a_note_that_was_emptied_fails_the_audit(site, name):
    service = site.service(names=ONE, snapshot_every=500)
    service.pay(750)
    ((backup := back_up(service, site.dir / "backup")) / name).touch()
    expect(not (done := service.offline("audit", backup)).ok, "a refusal", done)


def test_an_old_backups_kept_snapshot_is_joined_to_the_new_identity(site):
    (archive := site.dir / "archive").mkdir()
    service = site.service(names=ONE, archive=archive)
    service.pay(2500)
    backup = back_up(service, site.dir / "backup")
    kept = min(backup.glob("snapshots/*.snapshot")).rename(backup / "snapshots/year-end.snapshot")
    audit = service.offline("audit", backup)
    expect(audit.ok, "a sound backup", audit)
    require(service.recover().ok, "no recovery")
    service.pay(1500)
    require(within(LONG, service.is_archived), "not archived")
    identity = ("--identity", service.identity)
    written = kedge("sidecars", "--data", backup, "--archive", archive, *identity)
    verified = kedge("verify", *identity, kept)
    expect(written.ok and verified.ok, "a snapshot that verifies", f"{written}; {verified}")


def test_a_bank_is_told_no_margin_that_ignores_the_keepers(site):
    service = site.service()
    service.kill("keeper1")

    def status(*flags):
        return kedge("status", "--dir", service.office, *flags).json

    require(within(LONG, lambda: status()["failures_survived"] == 0), "another margin")
    told = [status("--as", "bank")["failures_survived"] for _ in range(3)]
    expect(set(told) <= {None, 0}, "the operator's margin, or none", told)


def test_a_spare_fails_the_health_check(site):
    service = site.service(names=(*THREE, "spare1"))
    require(within(LONG, lambda: service.status("spare1").get("can_commit")), "a cold spare")
    status = service.call("spare1", "/v1/health")[0]
    expect(status == 503, "no caller sent to a spare", status)


def test_a_replica_whose_disk_hangs_is_not_counted_as_working(site):
    use_faulty_disks(site)
    service = site.service()
    hung = service.leader()
    hang_disks(service, hung)
    site.callback(mend_disks, service, hung)
    service.pay(10)

    def is_told():
        status = kedge("status", "--dir", service.office).json
        return status["failures_survived"] == 0 and service.status(hung).get("alarms")

    expect(within(LONG, is_told), "an alarm, and no failure survived", service.status(hung))


def test_what_a_cut_off_leader_wrote_is_neither_confirmed_nor_mourned(site):
    service = site.service(names=[f"replica{n}" for n in range(1, 6)], snapshot_every=200)
    service.pay(50)
    backup = site.dir / "backup"

    def refresh(name):
        done = kedge("backup", "--data", service.data(name), "--to", backup)
        require(done.ok, done)

    def lone_leader():
        """On a busy machine it may step down before the request comes, and then takes none."""
        require(service.opens(LONG), "not current")
        leader = service.leader()
        others = [name for name in service.replicas if name != leader]
        payments = [{"from": "A", "to": "B", "amount": 1, "currency": "EUR"}] * 250
        request = {"channel": "lone", "sequence": 1, "payments": payments}
        with closing(service.connect(leader, timeout=LONG)) as node:
            node.connect()
            service.kill(*others)
            node.request("POST", "/v1/payments", json.dumps(request))
            node.getresponse()
        service.stop(leader)
        if len(list(service.data(leader).glob("ledger/*-open-*"))) == 2:
            return leader
        service.start()
        return None

    require(leader := within(LONG, lone_leader), "no leader took the request alone")
    refresh(leader)
    drill = service.offline("rehearse", backup)
    expect(drill.names("were committed"), "word of the uncommitted end", drill.text)

    service.start(*(name for name in service.replicas if name != leader))
    service.pay(30)
    service.start(leader)
    service.pay(500)
    require(service.opens(LONG) and service.recover().ok, "no recovery")
    service.pay(500)
    require(service.opens(LONG), "not current")
    refresh("replica1")
    service.restore(backup)
    require(service.recover_as_advised().ok and service.opens(LONG), "no restore")
    require(service.balance() == service.paid, "payments are lost")
    false = within(5, lambda: [alarm for alarm in service.alarms() if "are lost" in alarm])
    expect(not false, "no alarm", false)
