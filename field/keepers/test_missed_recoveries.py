"""A keeper that has no part in a recovery goes on from the state in its memory."""

from signal import SIGCONT, SIGSTOP

import pytest

from rigs.disasters import kept_service
from rigs.keepers import counts
from rigs.service import KEEPERS, LONG, THREE, expect, require, within


@pytest.mark.parametrize(("before", "after"), [(0, 0), (300, 0), (0, 300)])
def test_a_keeper_that_misses_the_record_restores_nothing(isolated_site, before, after):
    """It misses so many payments `before` the recovery and `after` it, and 200 fill a segment."""
    service, late = kept_service(isolated_site, snapshot_every=200), KEEPERS[0]
    service.pay(450)
    require(service.opens(), "a node lags")
    others = service.ports_of(*THREE, *KEEPERS[1:])
    isolated_site.network.cut(service.ports_of(late), others)
    service.signal(SIGSTOP, late)
    service.pay(before)
    require((recovery := service.recover()).ok, recovery)
    service.pay(after)
    earlier = service.log(late)
    service.signal(SIGCONT, late)
    isolated_site.network.heal()

    service.pay(1)
    require(within(LONG, lambda: service.is_current(late)), "it does not follow")
    since = service.log(late).removeprefix(earlier)
    expect("verifying its ledger" not in since, "no restore", since)
    service.kill(*KEEPERS[3:])
    service.pay(250)
    assert counts(service, late) and not service.status(late)["alarms"]
    service.stop(late)
    audit = service.offline("audit", service.data(late))
    assert audit.ok and audit.json["seqno"] >= service.seqno, audit
