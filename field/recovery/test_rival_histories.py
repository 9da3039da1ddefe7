"""A second history, true or planted, does not mislead a recovery."""

import re
import shutil

import pytest

from rigs.network import private_network
from rigs.operators import (
    add_clean_machines,
    await_archive,
    code,
    kept,
    loss_after,
    settle,
    take_images,
)
from rigs.outages import lose_disks, repeat_until_done
from rigs.rivals import archived_service
from rigs.service import LONG, THREE, empty, expect, kedge, open_segment, within


def test_a_clones_payment_does_not_become_real(isolated_site):
    service = archived_service(isolated_site, 1500)
    service.kill()
    copy = shutil.copytree(service.office, isolated_site.dir / "clone")
    service.start()
    settle(service)
    clone = isolated_site.machines(copy, service.names)
    clone.ports, clone.requests = service.ports, 100
    with private_network():
        clone.start()
        clone.pay(1)
        noticed = within(LONG, (isolated_site.dir / "store/kedge-archive-conflict").exists)
        clone.kill()
    expect(noticed, "a note of the conflict", "none")

    service.lose_keepers()
    lose_disks(service, *THREE[1:])
    recovery = service.recover_as_advised()
    is_told = re.search("history_diverged|another history|conflict", recovery.text)
    expect(is_told and kept(service) == service.paid, "the real ledger, and a warning", recovery)


@pytest.mark.parametrize("requests", [10, 2], ids=["beside it", "under its name"])
def test_a_shorter_rival_in_the_archive_dates_the_loss(site, requests):
    service = archived_service(site, 100)
    shared = service.seqno
    service.kill()
    put_back = take_images(service, *service.names)
    service.start()
    service.pay(300, "first")
    first = service.seqno
    settle(service)
    await_archive(service)
    service.kill()
    put_back()
    service.start()
    for _ in range(requests):
        service.pay(500 // requests, "second")
    settle(service)
    await_archive(service)

    service.kill(*THREE[1:])
    service.lose_keepers()
    add_clean_machines(service)
    recovery = service.recover_as_advised()
    after = loss_after(recovery)
    expect(after and after <= shared, f"a loss after seqno {shared}", f"{recovery}, after {after}")
    expect(recovery.names(f"--floor {first}:"), "the floor of the rival", recovery.text)
    assert kept(service) == 600


@pytest.mark.parametrize(
    ("made_by", "paid_since"),
    [("import", 0), ("import", 300), ("loss", 0)],
)
def test_a_planted_successor_is_ignored(site, made_by, paid_since):
    service, backup = archived_service(site, 1500), site.dir / "backup"
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    stranger = site.machines(site.dir / "stranger", THREE[:1])
    stranger.init(banks=["bank"])
    for name in stranger.names:
        empty(stranger.data(name))
    public = ("--identity", shutil.copy(service.identity, site.dir / "public.pem"))
    if made_by == "import":
        stranger.start(flags=["--hold", "--from", backup])
        repeat_until_done(stranger.recover, "--import", site.dir / "stranger.toml", *public)
    else:
        service.kill()
        shutil.copytree(backup, stranger.data(THREE[0]), dirs_exist_ok=True)
        stranger.lose_keepers()
        stranger.start(flags=["--hold"])
        repeat_until_done(stranger.recover_as_advised, "--onto", THREE[0], *public)
        service.start()
    stranger.kill()
    shutil.copy(open_segment(stranger.data(THREE[0])), site.dir / "store/ledger")
    copied_at = service.seqno + 1  # With the stranger's opening.
    service.pay(paid_since)
    settle(service)

    service.lose_keepers()
    lose_disks(service, *THREE[1:])
    recovery = service.recover_as_advised()
    expect(recovery.ok, "a recovery", recovery)
    if paid_since:
        after = loss_after(recovery) or service.seqno
        expect(
            after > copied_at, "a loss that the planted file does not date", f"one after {after}"
        )


def test_an_import_that_has_paid_is_not_taken_for_a_plant(site):
    service, backup = archived_service(site, 100), site.dir / "backup"
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    service.kill()
    heir = site.machines(site.dir / "heir", THREE[:1])
    heir.init(banks=["bank"], archive=site.dir / "store")
    for name in heir.names:
        empty(heir.data(name))
    heir.start(flags=["--hold", "--from", backup])
    public = shutil.copy(service.identity, site.dir / "public.pem")
    repeat_until_done(heir.recover, "--import", site.dir / "heir.toml", "--identity", public)
    heir.requests = 100
    heir.pay(50)
    await_archive(heir)
    heir.kill()
    service.lose_keepers()
    lose_disks(service, *THREE)
    recovery = service.recover_as_advised()
    expect(code(recovery) == "stale_identity", "stale_identity", recovery)
