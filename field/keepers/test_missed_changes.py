"""Nodes with sound disks are away while the operators change the keepers."""

from rigs.guarded import approved, describe, start
from rigs.service import KEEPERS, LONG, THREE, expect, known_issue, require, within
from rigs.unattended import RECOVER_AFTER, SPARES

SEVEN = [f"replica{number}" for number in range(1, 8)]
PATIENCE = 12


def change_keepers(service, *words):
    require((done := approved(service, "keeper", *words, "--dir", service.office)).ok, done)


def await_current(service, names):
    service.pay(1)
    require(within(LONG, lambda: all(map(service.is_current, names))), "a node lags")


@known_issue("a replica that missed a change of keepers counts as a lost disk", always=False)
def test_six_replicas_of_seven_reopen_after_a_power_cut(site):
    service = start(site, [*SEVEN, *KEEPERS[:3]])
    leader = service.leader()
    *away, lost = [name for name in SEVEN if name != leader][:3]
    describe(service, add=["keeper4"])
    service.start()
    service.stop(*away)
    change_keepers(service, "add", "keeper4")
    await_current(service, set(service.names) - set(away))
    service.kill()
    service.start(*(name for name in service.names if name != lost))
    expect(service.try_to_pay(seconds=PATIENCE), "a payment", service.status(leader).get("message"))


@known_issue("spares ask only the keepers that they last knew of", always=False)
def test_spares_recover_through_keepers_that_were_added_in_their_absence(isolated_site):
    site, old, stayed = isolated_site, KEEPERS[:3], KEEPERS[3:]
    new = "keeper6", "keeper7", "keeper8"
    service = start(site, [*THREE, *SPARES, *KEEPERS], recover_after=RECOVER_AFTER)
    describe(service, add=new)
    service.start()
    site.network.cut(service.ports_of(*SPARES), service.ports_of(*THREE, *KEEPERS, *new))
    change_keepers(service, "add", *new)
    change_keepers(service, "remove", *old)
    service.kill(*old)
    service.names = [name for name in service.names if name not in old]
    await_current(service, [*THREE, *stayed, *new])
    service.await_keepers()
    service.kill(*THREE, *stayed)
    site.network.heal()

    def has_recovered():
        return any("unattended; seconds" in service.log(name) for name in SPARES)

    expect(within(PATIENCE, has_recovered), "a recovery", service.log(SPARES[0])[-300:])
