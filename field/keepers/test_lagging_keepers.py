"""A keeper whose log ends in a segment that the others have dropped is no rival."""

from rigs.disasters import destroy, kept_service, lose_everything
from rigs.keepers import counts
from rigs.operators import kept, settle, warnings
from rigs.service import KEEPERS, LONG, THREE, expect, require, sealed_ends, within
from rigs.unattended import SPARES, pay_as_bank, standing_by

BEHIND, CURRENT, LOST = KEEPERS[:2], KEEPERS[2:4], KEEPERS[4]


def budget(site):
    return {"snapshot_every": 250, "archive": site.dir / "archive", "disk_budget": "1kB"}


def leave_two_behind(site, service):
    """Ends with a power cut, after which the archive is away and one other keeper is lost."""

    def have_dropped():
        service.pay(250)
        return all(min(sealed_ends(service.data(it)), default=0) > end + 500 for it in others)

    service.pay(307)
    settle(service)
    service.stop(*BEHIND)
    end, others = service.seqno, [it for it in service.names if it not in BEHIND]
    require(within(LONG, have_dropped), "nothing was dropped")
    service.kill(*others)
    destroy(service, LOST)
    (site.dir / "archive").rename(site.dir / "gone")
    (site.dir / "archive").mkdir()


def test_they_catch_up_and_count_beside_only_two_others(site):
    service = kept_service(site, **budget(site))
    leave_two_behind(site, service)
    service.start()
    all_count = within(LONG, lambda: all(counts(service, name) for name in service.keepers))
    expect(all_count, "four keepers that count", service.status(BEHIND[0]).get("message"))
    service.pay(1)
    assert kept(service) == service.paid
    assert not [alarm for alarm in service.alarms() if "branch" in alarm]


def test_a_recovery_through_them_loses_nothing_although_they_cannot_catch_up(isolated_site):
    service = kept_service(isolated_site, **budget(isolated_site))
    leave_two_behind(isolated_site, service)
    lose_everything(service)
    isolated_site.network.cut(service.ports_of(*BEHIND), service.ports_of(*CURRENT))
    service.start(*BEHIND, *CURRENT)
    planned = service.recover("--dry-run", "--without-archive")
    expect(planned.ok and not planned.names("rival"), "a plan with no word of rivals", planned)
    isolated_site.network.heal()
    recovery = service.recover("--without-archive")
    expect(recovery.json.get("completeness") == "keepers", "the keepers' word", recovery)
    assert "history_diverged" not in warnings(recovery)
    service.pay(1)
    assert kept(service) == service.paid


def test_the_spares_recover_through_them_with_nobody_attending(site):
    service = standing_by(site, **budget(site))
    leave_two_behind(site, service)
    destroy(service, *THREE)
    service.start(*SPARES, *BEHIND, *CURRENT)
    pay_as_bank(service)
    assert kept(service) == service.paid
