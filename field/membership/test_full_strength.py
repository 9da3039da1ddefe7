"""After a disaster one approved `kedge apply` makes the sample cluster whole, for the next one."""

from contextlib import closing

import pytest

from rigs.descriptions import apply, approved_plan, listed, strike, voters
from rigs.gateways import Bank, ledger
from rigs.operators import APPROVALS, add_clean_machines, code, directory
from rigs.service import KEEPERS, LONG, SAMPLE, THREE, kedge, require, within
from rigs.unattended import RECOVER_AFTER, SPARES, pay_as_bank, standing_by

# Each machine's replacement, which stands in the same site.
NEXT = {name: f"{name}b" for name in (*SAMPLE, "keeper5")}


@pytest.mark.parametrize(
    "sites", [("north", "east"), ("north", "east", "west")], ids=["two sites", "every replica"]
)
def test_one_apply_restores_full_strength_and_the_next_disaster_is_survived(site, sites):
    names = SAMPLE | dict.fromkeys(KEEPERS)
    service = site.service(names=names, recover_after=RECOVER_AFTER, **APPROVALS)
    bank = site.enter_context(closing(Bank(service, site.dir / "desk", "banks/bank", "A")))

    def pays():
        return bank.pays_or_halts() and not bank.halt

    def status():
        return kedge("status", "--dir", service.office)

    def is_whole():
        now = status()
        return now.names("5 of 5 keepers work") and not now.names("below full strength")

    require(pays() and within(LONG, is_whole), "the service is not ready")
    lost = [name for name in SAMPLE if SAMPLE[name] in sites]
    service.kill(*lost, "keeper5")
    assert pays(), bank.halt or bank.last_error

    service.sites |= {NEXT[name]: SAMPLE[name] for name in lost}
    add_clean_machines(service, [NEXT[name] for name in (*lost, "keeper5")])
    assert within(LONG, lambda: "below full strength" in status().json["verdict"]), status().text
    strike(service, *lost, "keeper5")
    before, applied = len(bank.told), apply(service, "--approved", approved_plan(service))
    assert applied.ok and not applied.json["silent"], applied
    assert len(bank.told) > before and directory(service)["version"] == 1
    spares = {"spare1", "spare2", "spare3"}
    assert voters(service) == {NEXT[name] if name in lost else name for name in SAMPLE} - spares
    assert listed(service, "spare") == spares
    assert directory(service)["listed_keepers"] == [*KEEPERS[:4], "keeper5b"]
    assert within(LONG, is_whole), status().text

    service.kill(*(NEXT[name] for name in lost))
    assert pays(), bank.halt or bank.last_error
    bank.close()
    recoveries = kedge("recoveries", "--dir", service.office, "--timeout", LONG).json["recoveries"]
    assert len(recoveries) >= 2 and {NEXT[name] for name in lost} <= listed(service, "spare")
    found = ledger(service)
    assert all(found.get(reference) == [seqno] for reference, seqno in bank.told.items())


def test_a_plan_from_before_the_disaster_still_removes_its_replica(site):
    service = standing_by(site, names=(*THREE, "replica4", *SPARES), **APPROVALS)
    strike(service, "replica4")
    plan = approved_plan(service)
    service.kill(*THREE, "replica4")
    pay_as_bank(service)

    applied = apply(service, "--approved", plan)
    assert code(applied) == "overtaken" and applied.names("it is a spare"), applied
    assert listed(service, "spare") == set(THREE)

    service.start(*THREE)
    applied = apply(service, "--approved", approved_plan(service))
    assert applied.ok, applied
    assert (voters(service), listed(service, "spare")) == (set(THREE), set(SPARES))
    pay_as_bank(service)
