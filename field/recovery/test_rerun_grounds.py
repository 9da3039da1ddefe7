"""A rerun reports no better grounds than the run that it finishes had."""

import pytest

from rigs.operators import APPROVALS, FIVE, killed_recovery, planned, settle
from rigs.outages import lose_disks
from rigs.service import expect, require


@pytest.mark.parametrize("step", ["record", "publish"])
@pytest.mark.parametrize("settings", [{}, APPROVALS], ids=["one operator", "approvals"])
def test_a_rerun_claims_no_quorum_that_the_first_run_lacked(site, step, settings):
    service = site.service(names=FIVE, **settings)
    service.pay(10)
    settle(service)
    service.kill()
    lose_disks(service, *FIVE[3:])
    service.start(*FIVE[:3])
    flags = ["--disks-intact"]
    if settings:
        flags = ["--approved", planned(service, *flags)[1]]
    killed_recovery(service, step, *flags)
    for dry_run in (["--dry-run"], []):
        require((rerun := service.recover(*dry_run, *flags)).ok, rerun)
        grounds = rerun.json["completeness"]
        expect(grounds == {"majority_attested": {"disks": 3, "of": 5}}, "the first run's", grounds)
    service.pay(1)
    settle(service)
    assert "quorum" in service.recover("--dry-run").json["completeness"]
