"""A node that has the new certificate says that it holds nothing lost only once roots show that."""

import shutil

import pytest

from rigs.disks import use_faulty_disks
from rigs.losses import give_the_certificate, lost
from rigs.mirrors import await_mirror, mirrored
from rigs.operators import loss_after
from rigs.service import LONG, THREE, empty, expect, kedge, require, sealed_ends, within

SPARES = ["spare1", "spare2", "spare3"]


@pytest.mark.parametrize("returning", ["mirror1", "replica2"])
def test_a_node_that_finds_nobody_to_ask_does_not_pass_for_empty(site, returning):
    service, backup = mirrored(site), site.dir / "backup"
    service.pay(300)
    require(service.opens(LONG), "a node lags")
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    after = service.seqno
    service.pay(500)
    require(service.opens(LONG), "a node lags")
    service.kill()
    moved = site.add_spares(service, SPARES)
    moved.stop("spare1")
    shutil.copytree(backup, moved.data("spare1"), dirs_exist_ok=True)
    moved.start("spare1")
    require((recovery := service.recover_as_advised()).ok, recovery)

    give_the_certificate(service, returning)
    data = service.data(returning)
    is_said = within(LONG, lambda: lost(data)[0].names("give --after. Keep this disk"))
    expect(is_said and not lost(data)[0].ok, "a failure that names --after", lost(data)[0])
    done, listed = lost(data, "--after", after)
    expect(done.ok and listed == 500, "the 500 payments", (listed, done))


def roll_back_and_pay_more(site, service):
    """The mirror alone has 500 payments. The replicas pay 750 others, and are then recovered."""
    service.stop(*THREE)
    for name in THREE:
        shutil.copytree(service.data(name), site.dir / name)
    service.start(*THREE)
    service.pay(500, "lost")
    await_mirror(service)
    service.stop()
    for name in THREE:
        empty(service.data(name))
        shutil.copytree(site.dir / name, service.data(name), dirs_exist_ok=True)
    service.start(*THREE)
    service.paid -= 500
    service.pay(750, "new")


@pytest.mark.parametrize("snapshot", ["is published", "hangs"])
def test_a_mirror_lists_what_a_rollback_took_although_the_link_ends_beyond_it(site, snapshot):
    use_faulty_disks(site)
    service = mirrored(site)
    service.pay(300)
    roll_back_and_pay_more(site, service)
    for name in THREE:
        require(within(LONG, lambda name=name: service.status(name).get("snapshot_seqno")), name)
        if snapshot == "hangs":
            (service.data(name) / "snapshots/stall").touch()
    require((recovery := service.recover_as_advised()).ok, recovery)
    if snapshot == "is published":
        has_come = within(LONG, lambda: min(map(service.snapshot_seqno, THREE)) > service.seqno)
        require(has_come, "no snapshot of the recovery")
    give_the_certificate(service, "mirror1")
    data = service.data("mirror1")
    expect(within(LONG, lambda: lost(data)[1] == 500), "the 500 payments", lost(data))
    assert {row["reference"] for row in lost(data)[0].json["transactions"]} == {"lost"}
    assert within(LONG, lambda: service.status("mirror1").get("alarms"))


def test_nor_does_a_mirror_that_set_a_forked_log_aside_pass_for_empty(site):
    service = mirrored(site, snapshot_every=200_000)
    service.pay(300)
    after = service.seqno
    roll_back_and_pay_more(site, service)
    service.start("mirror1")
    data = service.data("mirror1")
    require(within(LONG, lambda: list(data.glob("set-aside/*.segment.*"))), "nothing was set aside")
    expect(not (done := lost(data)[0]).ok, "a failure", done)
    await_mirror(service)
    rows = lost(data, "--after", after, "--nothing-kept")[0].json["transactions"]
    assert sum(row.get("reference") == "lost" for row in rows) == 500
    living = {row["verdict"] for row in rows if row.get("reference") == "new"}
    expect("lost" not in living, "no living payment to be called lost", living)


@pytest.mark.parametrize("is_recovered", [False, True])
def test_a_mirror_that_comes_back_from_a_snapshot_sets_aside_what_a_rollback_took(
    site, is_recovered
):
    service = mirrored(site)
    service.pay(300)
    after, data = service.seqno, service.data("mirror1")
    roll_back_and_pay_more(site, service)

    def has_snapshots():
        service.pay(1000, "new")
        return all((service.status(name).get("snapshot_seqno") or 0) > 2500 for name in THREE)

    require(within(LONG, has_snapshots), "no snapshot")
    service.start("mirror1")
    if is_recovered:
        # It stops before its first comparison, unless the machine is busy.
        service.pay(1, "new")
        await_mirror(service)
        service.stop("mirror1")
        require((recovery := service.recover_as_advised()).ok, recovery)
        give_the_certificate(service, "mirror1")
    else:
        alarms = within(LONG, lambda: service.status("mirror1").get("alarms"))
        expect("rolled back" in str(alarms), "an alarm", alarms)
    is_said = within(LONG, lambda: lost(data)[0].names("forked"))
    expect(is_said and not lost(data)[0].ok, "a failure", lost(data)[0])
    require(within(LONG, lambda: list(data.glob("set-aside/*.segment.*"))), "nothing was set aside")
    rows = lost(data, "--after", after, "--nothing-kept")[0].json["transactions"]
    assert sum(row.get("reference") == "lost" for row in rows) == 500


@pytest.mark.parametrize("returning", ["mirror1", "replica3"])
def test_a_log_from_two_abandoned_recoveries_on_is_lost(site, returning):
    service, backup = mirrored(site), site.dir / "backup"
    service.pay(300)
    require(service.opens(LONG), "a node lags")
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    founding = shutil.copy(service.identity, site.dir / "founding.pem")
    for _ in range(2):
        require((recovery := service.recover()).ok, recovery)
        service.pay(100, "abandoned")
        require(service.opens(LONG), "a node lags")
    service.stop()
    disk = shutil.move(service.data(returning), site.dir / "disk")
    service.data(returning).mkdir()
    service.names.remove("mirror1")
    service.restore(backup)
    require((recovery := service.recover_as_advised("--identity", founding)).ok, recovery)
    service.stop(returning)
    shutil.rmtree(service.data(returning))
    shutil.move(disk, service.data(returning))

    give_the_certificate(service, returning)
    data = service.data(returning)
    if returning == "mirror1":
        expect(within(LONG, lambda: lost(data)[1] == 200), "the 200 payments", lost(data)[1:])
        assert within(LONG, lambda: service.status(returning).get("alarms"))
    else:
        # A replica takes the certificate for a stale one, and so never loads that ledger.
        expect(within(LONG, lambda: not lost(data)[0].ok), "a failure", "exit 0")
        rows = lost(data, "--after", loss_after(recovery))[0].json["transactions"]
        assert sum(row.get("reference") == "abandoned" for row in rows) == 200


def test_a_mirror_that_only_lagged_has_lost_nothing(site):
    service = mirrored(site)
    service.pay(300)
    await_mirror(service)
    service.stop("mirror1")
    service.pay(2500)
    require((recovery := service.recover()).ok, recovery)
    give_the_certificate(service, "mirror1")
    await_mirror(service)
    data = service.data("mirror1")
    expect(within(LONG, lambda: lost(data)[0].ok), "it to compare its log", lost(data)[0])
    assert lost(data)[1] == 0 and not service.status("mirror1")["alarms"]


def leave_out_after_a_rollback(site):
    """Only replica3, which is stopped, has the 1,000 payments that the rollback took."""
    service = site.service(snapshot_every=400)
    service.pay(100)
    require(service.opens(LONG), "a replica lags")
    service.stop()
    images = shutil.copytree(service.office / "nodes", site.dir / "images")
    service.start()
    service.pay(1000, "lost")
    require(service.opens(LONG), "a replica lags")
    data = service.data("replica3")
    require(within(LONG, lambda: len(sealed_ends(data)) > 1), "not sealed")
    service.kill()
    machine = shutil.copytree(service.node("replica3"), site.dir / "returned")

    def put_back(name, image):
        shutil.rmtree(service.node(name))
        shutil.copytree(image, service.node(name))

    for name in THREE:
        put_back(name, images / name)
    service.start()
    service.pay(2500)
    service.restore(service.back_up(site.dir / "backup"))
    service.stop("replica2", "replica3")
    require((recovery := service.recover_as_advised("--onto", "replica1")).ok, recovery)
    put_back("replica3", machine)
    return service, data


def test_a_left_out_replica_lists_all_since_a_rollback_into_the_first_segment(site):
    service, data = leave_out_after_a_rollback(site)
    give_the_certificate(service, "replica3")
    expect(within(LONG, lambda: lost(data)[1] == 1000), "1,000 payments", lost(data)[1])


def test_a_list_that_an_open_question_cut_short_says_so(site):
    service, data = leave_out_after_a_rollback(site)
    service.stop("replica1")
    min(service.data("replica1").glob("ledger/*.segment")).unlink()
    service.start("replica1")
    require(service.ask("/v1/accounts/B", seconds=LONG)[0] == 200, "it did not open")
    give_the_certificate(service, "replica3")
    require(within(LONG, lambda: lost(data)[1]), "nothing was set aside")
    done, listed = lost(data)
    require(listed < 1000, "it could compare")
    expect(done.names("may not be all"), "a doubt", (listed, done.json.get("error")))
    expect(not lost(data, "--bank", "nobody")[0].ok, "a failure without rows too", "exit 0")
