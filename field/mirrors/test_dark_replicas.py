"""The replicas' site goes dark, and the spares recover by themselves."""

from rigs.service import LONG, THREE, expect, known_issue, require, within
from rigs.unattended import SPARES, pay_as_bank, standing_by

MIRRORS = "mirror1", "mirror2", "mirror3"
ALLOWED = 8


@known_issue("mirrors wait for each dark replica before they look further", always=False)
def test_mirrors_soon_follow(isolated_site):
    service = standing_by(isolated_site, [*THREE, *SPARES, *MIRRORS])
    isolated_site.network.cut(service.ports_of(*THREE), service.ports_of(*MIRRORS))
    service.kill(*THREE)
    has_recovered = within(
        LONG, lambda: any("unattended; seconds" in service.log(it) for it in SPARES)
    )
    require(has_recovered, "no recovery")
    pay_as_bank(service)

    def lagging():
        return [it for it in MIRRORS if service.call(it, "/v1/accounts/B")[0] != 200]

    expect(within(ALLOWED, lambda: not lagging()), "every mirror to answer", lagging())
