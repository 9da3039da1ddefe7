"""One node's altered head must not stop a recovery beside true copies."""

import pytest

from rigs.alterations import Log, forget_earlier_segments
from rigs.operators import await_evidence, kept
from rigs.service import KEEPERS, LONG, THREE, expect, open_segment, require
from rigs.unattended import standing_by

SPARES = [f"spare{number}" for number in range(1, 4)]


def alter(service, name):
    service.pay(110)
    await_evidence(service, *THREE)
    service.pay(1)
    require(service.opens(LONG), "they lag")
    service.kill(name)
    log = Log(open_segment(service.data(name)))
    forget_earlier_segments(log)
    log.save()
    service.start(name)
    service.pay(1)
    require(service.opens(LONG), "it did not rejoin")


@pytest.mark.parametrize("keepers", ["run", "are lost"])
def test_one_altered_head_stops_no_recovery(site, keepers):
    service = site.service(names=[*THREE, *KEEPERS], snapshot_every=100)
    alter(service, "replica3")
    if keepers == "are lost":
        service.lose_keepers()
    expect((recovery := service.recover_as_advised()).ok, "a recovery", recovery)
    service.pay(1)
    expect(kept(service) == service.paid, f"{service.paid} payments", kept(service))


def test_one_altered_head_stops_no_unattended_recovery(site):
    service = standing_by(site, [*THREE, *SPARES], snapshot_every=100)
    alter(service, "spare3")
    service.kill(*THREE)
    terms = "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR"
    paid = service.as_bank("pay", *terms, "--identity", service.identity, "--timeout", LONG)
    expect(paid.ok, "a payment", service.alarms()[:2])
