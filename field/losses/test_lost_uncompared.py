"""A node that has the new certificate says that it holds nothing lost only once roots show that."""

import shutil

from rigs.losses import give_the_certificate, lost
from rigs.operators import loss_after
from rigs.service import LONG, THREE, expect, kedge, require, sealed_ends, within

SPARES = ["spare1", "spare2", "spare3"]


def test_a_node_that_finds_nobody_to_ask_does_not_pass_for_empty(site):
    service, backup = site.service(), site.dir / "backup"
    service.pay(300)
    require(service.opens(LONG), "a node lags")
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    after = service.seqno
    service.pay(500)
    require(service.opens(LONG), "a node lags")
    service.kill()
    service.lose_keepers()
    moved = site.add_spares(service, SPARES)
    moved.stop("spare1")
    shutil.copytree(backup, moved.data("spare1"), dirs_exist_ok=True)
    moved.start("spare1")
    require((recovery := service.recover_as_advised()).ok, recovery)

    give_the_certificate(service, "replica2")
    data = service.data("replica2")
    is_said = within(LONG, lambda: lost(data)[0].names("give --after. Keep this disk"))
    expect(is_said and not lost(data)[0].ok, "a failure that names --after", lost(data)[0])
    done, listed = lost(data, "--after", after)
    expect(done.ok and listed == 500, "the 500 payments", (listed, done))


def test_a_log_from_two_abandoned_recoveries_on_is_lost(site):
    service, backup = site.service(), site.dir / "backup"
    service.pay(300)
    require(service.opens(LONG), "a node lags")
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    founding = shutil.copy(service.identity, site.dir / "founding.pem")
    for _ in range(2):
        require((recovery := service.recover()).ok, recovery)
        service.pay(100, "abandoned")
        require(service.opens(LONG), "a node lags")
    service.stop()
    disk = shutil.move(data := service.data("replica3"), site.dir / "disk")
    data.mkdir()
    service.restore(backup)
    require((recovery := service.recover_as_advised("--identity", founding)).ok, recovery)

    service.stop("replica3")
    shutil.rmtree(data)
    shutil.move(disk, data)
    give_the_certificate(service, "replica3")
    # It takes the certificate for a stale one, and so never loads that ledger.
    expect(within(LONG, lambda: not lost(data)[0].ok), "a failure", "exit 0")
    rows = lost(data, "--after", loss_after(recovery))[0].json["transactions"]
    assert sum(row.get("reference") == "abandoned" for row in rows) == 200


def test_a_spare_that_only_lagged_has_lost_nothing(site):
    service = site.service(names=[*THREE, "spare1"])
    service.pay(300)
    require(service.opens(LONG), "a node lags")
    service.stop("spare1")
    service.pay(2500)
    require((recovery := service.recover()).ok, recovery)

    give_the_certificate(service, "spare1")
    require(service.opens(LONG), "it did not rejoin")
    data = service.data("spare1")
    expect(within(LONG, lambda: lost(data)[0].ok), "it to compare its log", lost(data)[0])
    assert lost(data)[1] == 0 and not service.status("spare1")["alarms"]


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

    for name in service.names:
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
    service.stop(*(holders := ("replica1", *service.keepers)))
    for name in holders:
        min(service.data(name).glob("ledger/*.segment")).unlink()
    service.start(*holders)
    require(service.ask("/v1/accounts/B", seconds=LONG)[0] == 200, "it did not open")
    give_the_certificate(service, "replica3")
    require(within(LONG, lambda: lost(data)[1]), "nothing was set aside")
    done, listed = lost(data)
    require(listed < 1000, "it could compare")
    expect(done.names("may not be all"), "a doubt", (listed, done.json.get("error")))
    expect(not lost(data, "--bank", "nobody")[0].ok, "a failure without rows too", "exit 0")
