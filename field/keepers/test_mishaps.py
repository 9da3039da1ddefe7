"""What befalls one keeper's disk or process costs neither a recovery nor that keeper."""

import shutil

import pytest

from rigs.disasters import expect_nothing_lost, kept_service, lose_everything
from rigs.keepers import paying
from rigs.service import KEEPERS, LONG, require, within


@pytest.mark.parametrize("part", ["", "ledger", "snapshots", "keeper"], ids=lambda it: it or "all")
def test_a_keeper_returns_after_its_files_were_deleted_under_it(site, part):
    service = kept_service(site, snapshot_every=250)
    with paying(service) as go_on:
        go_on(300)
        gone = service.data("keeper1") / part
        require(within(LONG, gone.exists), "it has no such file")
        gone.rename(site.dir / "gone")
        shutil.rmtree(site.dir / "gone", ignore_errors=True)
        go_on(300)

    def is_back():
        """A node that finds its log gone exits, and its service manager starts it again."""
        if not service.is_running("keeper1"):
            service.start("keeper1")
        return service.is_current("keeper1") and (service.data("keeper1") / "keeper").exists()

    assert within(LONG, is_back), service.log("keeper1")[-1000:]
    service.kill(*KEEPERS[3:])
    service.pay(1)
    lose_everything(service)
    expect_nothing_lost(service, service.recover())
