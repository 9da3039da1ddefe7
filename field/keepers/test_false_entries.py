"""Whatever an intruder on a replica sends the keepers, a recovery follows and nothing is forged."""

from rigs.disasters import approval_of, expect_nothing_lost, kept_service, lose_everything
from rigs.intruder import TIME_PASSED, Intruder
from rigs.operators import APPROVALS
from rigs.service import KEEPERS


def broken_into(site, **settings):
    service = kept_service(site, **APPROVALS, **settings)
    service.await_keepers()
    service.pay(5)
    return service, Intruder(service)


def expect_a_recovery(service):
    lose_everything(service)
    expect_nothing_lost(service, service.recover(*approval_of(service)))


def test_his_harmless_entries_are_held_and_cost_nothing(site):
    service, intruder = broken_into(site, snapshot_every=200_000)
    intruder.add_block([TIME_PASSED])
    intruder.add_cut()
    assert intruder.deliver().holders == list(KEEPERS)
    name, length = max(intruder.files(KEEPERS[0], "ledger").items())
    assert intruder.read(KEEPERS[0], name, min(length, 16)).startswith(b"\xffKH")
    expect_a_recovery(service)
