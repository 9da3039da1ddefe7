"""A keeper that cannot know what it once held vouches for nothing."""

import shutil

import pytest

from rigs.disasters import expect_nothing_lost, kept_service, lose_everything
from rigs.keepers import copy_machines, counts
from rigs.operators import code
from rigs.service import KEEPERS, LONG, THREE, expect, require, within


@pytest.mark.parametrize("size", [3, 5])
def test_reinstalled_keepers_do_not_found_the_ledger_again(site, size):
    """Those that are left have only the opening, as new keepers do."""
    keepers = KEEPERS[:size]
    reinstalled, laggards = keepers[:2], keepers[size // 2 + 1 :]
    service = site.machines(site.dir / "office", [*THREE, *keepers])
    service.init(banks=["bank"])
    for name in reinstalled:
        shutil.copytree(service.node(name), site.dir / name)
    service.start()
    require(service.opens(), "it did not open")
    service.kill(*laggards)
    terms = {"bank": "bank", "currency": "EUR", "credit_limit": 100}
    accounts = {"accounts": [{"id": "A", **terms}, {"id": "B", **terms}]}
    require(service.ask("/v1/accounts", accounts, "operator")[0] == 200, "no accounts")
    service.pay(10)

    lose_everything(service)
    service.kill(*filter(service.is_running, keepers))
    for name in reinstalled:
        shutil.rmtree(service.node(name))
        shutil.copytree(site.dir / name, service.node(name))
    service.start(*reinstalled, *laggards)

    def has_judged(name):
        """It has no certificate with which to show its status."""
        log = service.log(name)
        return "this keeper counts, from" in log or "nothing: keeper1, keeper2" in log

    require(within(LONG, lambda: all(map(has_judged, reinstalled))), "they hear nobody")
    expect(code(recovery := service.recover()) == "too_few_keepers", "a refusal", recovery)


def test_backups_on_machines_that_were_set_up_again_pass_for_no_whole_disks(site):
    service, restored = kept_service(site), KEEPERS[:2]
    service.pay(5)
    put_back = copy_machines(service, site.dir / "images", *restored)
    service.kill(*KEEPERS[3:])
    service.pay(10)
    service.kill("keeper3")
    lose_everything(service)
    put_back()
    for name in restored:
        (service.node(name) / "pledge").unlink()
    service.start(*restored, *KEEPERS[3:])
    expect(code(recovery := service.recover()) == "too_few_keepers", "a refusal", recovery)

    service.start("keeper3")
    require(within(LONG, lambda: all(counts(service, it) for it in KEEPERS)), "one does not count")
    expect_nothing_lost(service, service.recover())


def test_a_keeper_that_cannot_write_its_pledge_does_not_run(isolated_site):
    site = isolated_site
    service = site.machines(site.dir / "office", [*THREE, *KEEPERS[:3]])
    service.init(banks=["bank"])
    folder, data = service.node("keeper1"), service.data("keeper1")
    data.mkdir(exist_ok=True)
    disk = shutil.copytree(data, site.dir / "disk")
    site.network.mount(folder, "-o", "bind,ro", folder)
    site.network.mount(data, "--bind", disk)
    service.start()

    def has_stopped():
        return not service.is_running("keeper1")

    require(within(LONG, lambda: has_stopped() or counts(service, "keeper1")), "it does neither")
    expect(has_stopped(), "a keeper that stops", "one that counts")
    assert "`pledge` beside its key" in service.log("keeper1")
