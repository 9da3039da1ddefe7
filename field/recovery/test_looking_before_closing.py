"""A recovery that cannot restore finds that out before it closes a healthy service."""

import pytest

from rigs.archives import archived_service
from rigs.service import LONG, expect, require, sealed_ends, within


@pytest.mark.parametrize("flag", ["--snapshot", "--full-replay"])
def test_a_way_to_the_state_that_the_replicas_lack_closes_nothing(site, flag):
    def has_dropped(name):
        """Until the fourth segment has gone, the slices give the state without a snapshot."""
        return min(sealed_ends(service.data(name)), default=0) > 1500

    settings = {"snapshot_every": 250, "disk_budget": "1kB"}
    service, archive = archived_service(site, **settings)
    service.pay(3000)
    require(within(LONG, lambda: all(map(has_dropped, service.names))), "no segment was dropped")
    archive.rename(site.dir / "unmounted")
    archive.mkdir(exist_ok=True)
    service.pay(1)

    flags = [flag, site.dir / "absent.snapshot"] if flag == "--snapshot" else [flag]
    for refused in service.recover("--dry-run", *flags), service.recover(*flags):
        expect(not refused.ok and refused.names(f"leave out {flag}"), "a refusal", refused)
        expect(service.try_to_pay(), "an open service", refused)
