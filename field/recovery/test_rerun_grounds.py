"""A rerun reports no better grounds than the run that it finishes had."""

import pytest

from rigs.operators import APPROVALS, killed_recovery, planned, settle
from rigs.service import expect, require


@pytest.mark.parametrize("step", ["record", "publish"])
@pytest.mark.parametrize("settings", [{}, APPROVALS], ids=["one operator", "approvals"])
def test_a_rerun_claims_no_quorum_that_the_first_run_lacked(site, step, settings):
    service = site.service(**settings)
    service.pay(10)
    settle(service)
    service.kill()
    service.names.remove("keeper3")
    service.start()
    flags = ["--disks-intact"]
    if settings:
        flags = ["--approved", planned(service, *flags)[1]]
    killed_recovery(service, step, *flags)
    for dry_run in (["--dry-run"], []):
        require((rerun := service.recover(*dry_run, *flags)).ok, rerun)
        grounds = rerun.json["keepers"]
        expect(grounds == {"majority_attested": {"disks": 2, "of": 3}}, "the first run's", grounds)
    service.start("keeper3")
    service.names.append("keeper3")
    service.pay(1)
    settle(service)
    service.await_keepers()
    assert "quorum" in service.recover("--dry-run").json["keepers"]
