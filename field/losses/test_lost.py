"""`kedge lost` lists all that a returning machine alone holds, or fails and says why."""

import csv
import shutil
import subprocess

import pytest

from rigs.losses import keep_disk, lost, lost_after
from rigs.operators import await_signed
from rigs.service import (
    LONG,
    THREE,
    empty,
    expect,
    kedge,
    open_segment,
    program,
    require,
    sealed_ends,
    within,
)


@pytest.mark.parametrize("recoveries", [1, 2])
def test_payments_under_identities_that_the_operators_went_back_behind(site, recoveries):
    service = site.service()
    service.pay(5)
    after = service.seqno
    service.pay(10)
    identities = {service.status("replica1")["fingerprint"]}
    for _ in range(recoveries):
        require((recovery := service.recover()).ok, recovery)
        identities.add(recovery.json["fingerprint"])
        service.pay(20)
    data = service.data("replica2")
    require(within(LONG, lambda: len(sealed_ends(data)) == recoveries), "not sealed")
    done, listed = lost_after(keep_disk(site, service), after)
    expect(done.ok and listed == 10 + 20 * recoveries, "every payment", f"{listed}, {done}")
    assert {each["identity"] for each in done.json["transactions"]} == identities


def test_a_dangling_identity_does_not_hide_the_log_that_served(site):
    service = site.service()
    service.pay(5)
    recover = [program(), "recover", "--config", service.office / "operator.toml"]
    for _ in range(6):
        subprocess.run([*recover, "--die-after", "mint"], capture_output=True, check=False)
    require((recovery := service.recover()).ok, recovery)
    service.pay(1)
    after = service.seqno
    service.pay(50)
    require(service.opens(LONG), "a replica lags")
    service.kill()
    for name in THREE:
        done, listed = lost_after(service.data(name), after)
        expect(done.ok and listed == 50, "50 payments", f"{listed}, {done}")


@pytest.mark.parametrize("harm", ["flipped bit", "cut short", "deleted"])
def test_a_log_that_cannot_be_read_to_its_end_is_a_failure(site, harm):
    service = site.service()
    service.pay(5)
    after = service.seqno
    for number in range(1, 41):
        service.pay(1, f"lost-{number:02}")
    require(service.opens(LONG), "a replica lags")
    backup = site.dir / "backup"
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    segment = open_segment(backup)
    content = bytearray(segment.read_bytes())
    place = content.index(b"lost-10")
    content[place] ^= 1
    segment.write_bytes(content[:place] if harm == "cut short" else content)
    if harm == "deleted":
        segment.unlink()
    for seqno, readable in (after, 9 * (harm != "deleted")), (after + 25, 0):
        done, listed = lost_after(backup, seqno)
        expect(not done.ok and listed == readable, "what it can read, and a failure", done)


def test_the_living_ledger_is_not_listed_as_lost(site):
    service = site.service()
    service.pay(5)
    await_signed(service, "replica1")
    backup = service.back_up(site.dir / "backup")
    service.restore(backup)
    require((recovery := service.recover_as_advised()).ok, recovery)
    service.pay(20)
    disk, after = keep_disk(site, service), recovery.json["completeness"]["loss_accepted"]["after"]
    done, listed = lost(disk, "--after", after)
    expect(not done.ok and listed == 0 and done.names("--abandoned"), "a question", done)
    done, listed = lost_after(disk, after, "--abandoned", recovery.json["fingerprint"])
    assert (done.ok, listed) == (True, 20)


def test_a_replica_that_returns_with_a_damaged_log_says_so(site):
    service = site.service()
    service.pay(5, "kept")
    backup = service.back_up(site.dir / "backup")
    service.pay(40)
    disk = keep_disk(site, service)
    content = bytearray(open_segment(disk).read_bytes())
    content[content.index(b"kept")] ^= 1
    open_segment(disk).write_bytes(content)
    service.restore(backup)
    require((recovery := service.recover_as_advised()).ok, recovery)

    service.stop("replica2")
    empty(data := service.data("replica2"))
    shutil.copytree(disk, data, dirs_exist_ok=True)
    service.start("replica2")
    service.seqno = 0
    require(service.opens(LONG), "it did not rejoin")
    expect(not lost(data)[0].ok, "a failure", "a clean bill")
    expect(within(LONG, lambda: service.status("replica2")["alarms"]), "an alarm", "none")
    service.pay(2500)
    require(within(LONG, lambda: list(data.glob("set-aside/*"))), "nothing was set aside")
    expect(not lost(data)[0].ok, "a failure once the log is set aside", "a clean bill")


def test_a_replica_that_is_handed_the_certificate_learns_of_its_loss_from_a_mirror(site):
    service = site.service(names=(*THREE, "mirror1"))
    service.pay(5)
    require(service.opens(LONG), "a node lags")
    backup = site.dir / "backup"
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    service.kill("mirror1")
    service.pay(40)
    require(within(LONG, lambda: all(map(service.is_current, THREE))), "a replica lags")
    service.kill(*THREE)
    service.lose_keepers()
    service.start("mirror1")
    spares = site.add_spares(service, ["spare1", "spare2", "spare3"])
    spares.stop("spare1")
    shutil.copytree(backup, spares.data("spare1"), dirs_exist_ok=True)
    spares.start("spare1")
    require((recovery := service.recover_as_advised()).ok, recovery)

    for name in "mirror1", "replica2":
        shutil.copy(service.identity, service.node(name) / "service.pem")
    service.start("replica2")
    listed = within(LONG, lambda: lost(service.data("replica2"))[1])
    expect(listed == 40, "its 40 payments to be listed", listed)


def test_the_table_names_the_account_of_a_lost_freeze(site):
    service = site.service(names=["replica1"])
    service.pay(1)
    service.operate("change-accounts", "B", "--freeze")
    service.kill()
    lost_after(service.data("replica1"), service.seqno, "--csv", file := site.dir / "lost.csv")
    row, intent = csv.DictReader(file.read_text("utf-8-sig").splitlines())
    assert intent["kind"] == "change"
    expect((row.get("id"), row.get("frozen")) == ("B", "true"), "the freeze of B", row)
