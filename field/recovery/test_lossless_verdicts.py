"""However many disks a recovery has, it heeds each witness that knows better."""

import shutil

import pytest

from rigs.disasters import expect_nothing_lost
from rigs.operators import (
    CLEAN,
    add_clean_machines,
    await_archive,
    await_signed,
    code,
    copy_office,
    is_lossless,
    kept,
    loss_after,
    put_office_back,
    settle,
    take_images,
)
from rigs.outages import leader_first, lose_disks, replicas, takes_payments
from rigs.service import LONG, THREE, empty, expect, require, within


def await_marks(service, names):
    """Until each has noted a commit point that covers the last payment."""
    for _ in range(2):
        before = {name: (service.node(name) / "marks").read_bytes() for name in names}
        service.pay(1)

        def has_marked(name, before=before):
            return (service.node(name) / "marks").read_bytes() != before[name]

        require(within(LONG, lambda: all(map(has_marked, names))), "no mark")


@pytest.mark.parametrize("witness", ["rolled back", "emptied"])
def test_a_commit_that_is_noted_beside_a_key_shows_a_loss(site, witness):
    names = replicas(5)
    service = site.service(names=names)
    service.pay(10)
    settle(service)
    await_signed(service, *names)
    shared = service.seqno
    service.kill()
    put_back = take_images(service, *names)
    service.start()
    service.pay(100)
    await_marks(service, names)
    service.kill()
    service.lose_keepers()
    put_back()
    if witness == "emptied":
        empty(service.data(names[0]))
    for name in names[1:]:  # These whole machines go back.
        (service.node(name) / "marks").unlink()
    service.start(*(names if witness == "emptied" else names[:4]), flags=["--hold"])
    recovery = service.recover_as_advised()
    expect(recovery.ok and loss_after(recovery) == shared, f"a loss after {shared}", recovery.text)
    assert recovery.names(f"{names[0]} shows that seqno")


def test_marks_that_differ_only_from_a_deposed_leaders_tail_date_no_loss(site):
    service = site.service(names=replicas(5))
    service.pay(100)
    shared = service.seqno
    await_marks(service, service.replicas)
    leader, *others = leader_first(service)
    service.kill(*others)
    require(not takes_payments(service, leader, 500), "it committed alone")
    service.kill(leader)
    service.start(*others)
    service.pay(50)
    await_marks(service, others)
    service.lose_keepers()
    lose_disks(service, *others)
    service.start(leader)
    after = loss_after(service.recover_as_advised())
    expect(after and after >= shared, f"a loss after seqno {shared} or later", after)


def archived(site):
    (site.dir / "store").mkdir()
    service = site.service(archive=site.dir / "store")
    service.pay(100)
    settle(service)
    await_archive(service)
    return service


def test_a_successor_that_only_the_archive_knows_makes_an_old_office_stale(site):
    service = archived(site)
    office = copy_office(service, "last-month")
    service.kill()
    service.lose_keepers()
    add_clean_machines(service)
    require(service.recover_as_advised("--onto", ",".join(CLEAN)).ok, "no recovery")
    service.pay(50)
    require(within(LONG, lambda: service.status(CLEAN[0]).get("opening_archived")), "no opening")
    service.kill(*CLEAN)
    service.lose_keepers()

    put_office_back(service, office)
    service.start(*THREE, flags=["--hold"])
    recovery = service.recover()
    expect(code(recovery) == "stale_identity", "stale_identity", recovery)


@pytest.mark.parametrize("is_sealed", [True, False])
def test_a_line_that_was_abandoned_does_not_make_the_disks_stale_before_any_payment(
    site, is_sealed
):
    service = archived(site)
    office = copy_office(service, "before")
    service.kill()
    service.lose_keepers()
    add_clean_machines(service)
    abandoned = service.recover_as_advised("--onto", ",".join(CLEAN)).json["fingerprint"]
    service.pay(5)
    require(service.recover().ok, "no second recovery")
    service.pay(5)
    await_archive(service)
    ledger = site.dir / "store/ledger"
    require(within(LONG, lambda: len(list(ledger.glob("*.segment"))) == 2), "no second segment")
    service.kill(*CLEAN)
    service.lose_keepers()
    if not is_sealed:  # As if they had died before this upload.
        max(ledger.glob("*.segment")).unlink()
    put_office_back(service, office)
    lose_disks(service, *THREE)
    require(service.recover_as_advised("--supersede", abandoned).ok, "no way back")
    recovery = service.recover()
    expect(is_lossless(recovery), "no loss", recovery)


def test_payments_that_only_the_archive_holds_are_kept_although_every_disk_is_there(site):
    service = archived(site)
    service.kill()
    put_back = take_images(service, *THREE)
    service.start()
    service.pay(300)
    settle(service)
    await_archive(service)
    service.kill()
    service.lose_keepers()
    put_back()
    for name in THREE:
        (service.node(name) / "marks").unlink(missing_ok=True)
    service.start(flags=["--hold"])
    recovery = service.recover_as_advised()
    expect(recovery.ok and kept(service) == service.paid, f"{service.paid} payments", recovery)


def test_an_archive_that_is_gone_stops_only_the_last_resort(site):
    service = archived(site)
    service.kill()
    service.lose_keepers()
    shutil.rmtree(site.dir / "store")
    service.start()
    expect(code(refused := service.recover()) == "archive_unread", "archive_unread", refused)
    service.take_keepers_back()
    expect_nothing_lost(service, service.recover())
