"""Too few sites work, and the operators lower `sites_needed`."""

import pytest

from rigs.bank_programs import APPROVALS
from rigs.descriptions import apply, approved_plan, edit, strike
from rigs.disks import hang_disks, use_faulty_disks
from rigs.operators import approve, code
from rigs.outages import leader_first, lose, replicas, takes_payments
from rigs.service import LONG, SAMPLE, THREE, expect, kedge, require, within

WEST, SOUTH = ("replica6", "replica7"), ("spare1", "spare2", "spare3")
TWO_SITES = {**dict.fromkeys(THREE, "north"), "spare1": "south"}


def lower(service, number):
    words = ["policy", "--sites-needed", number, "--timeout", 10, "--dir", service.office]
    if service.settings.get("operators_needed"):
        plan = service.office.parent / "plan.json"
        plan.unlink(missing_ok=True)
        kedge(*words, "--dry-run", "--plan", plan)
        if plan.exists():
            approve(service, plan)
            words += ["--approved", plan]
    kedge(*words)


def expect_two_sites_to_do(service, seconds=LONG):
    def flows_once_lowered():
        lower(service, 2)
        return any(takes_payments(service, name) for name in replicas(5))

    expect(within(seconds, flows_once_lowered), "payments on two sites", "none")


def test_sites_needed_is_lowered_while_a_sites_disks_hang(site):
    use_faulty_disks(site)
    service = site.service(names=SAMPLE, sites_needed=3)
    lose(service, *WEST)
    leader = leader_first(service)[0]
    hang_disks(service, *SOUTH)
    for _ in range(20):
        takes_payments(service, leader, timeout=0.4)
    expect_two_sites_to_do(service)


def test_sites_needed_is_lowered_twice_with_approvals(site):
    service = site.service(names=SAMPLE, sites_needed=4, operators=3, operators_needed=2)
    service.kill(*WEST, *SOUTH)
    within(LONG, lambda: any(service.status(name).get("too_few_sites") for name in replicas(5)))
    lower(service, 3)
    expect_two_sites_to_do(service)


@pytest.mark.parametrize("settings", [{}, APPROVALS], ids=["alone", "approved"])
def test_sites_needed_is_lowered_after_a_restart(site, settings):
    service = site.service(names=SAMPLE, sites_needed=3, **settings)
    service.kill(*WEST, *SOUTH)
    service.stop(*replicas(5))
    service.start(*replicas(5))
    expect_two_sites_to_do(service)


@pytest.mark.parametrize("settings", [{}, APPROVALS], ids=["alone", "approved"])
@pytest.mark.parametrize("remedy", ["lower", "replace"])
def test_apply_does_without_a_needed_site_that_is_down(site, remedy, settings):
    service = site.service(names=TWO_SITES, sites_needed=2, **settings)
    service.kill("spare1")
    if remedy == "lower":
        edit(service, "sites_needed = 2", "sites_needed = 1")
    else:
        service.sites["spare2"] = "west"
        service.prepare("spare2")
        service.start("spare2")
        strike(service, "spare1")
    applied = apply(service, *(["--approved", approved_plan(service)] if settings else []))
    # The change waits for the new site, which on a busy machine takes longer than one request may.
    if remedy == "replace" and code(applied) == "outcome_unknown":
        applied = apply(service)
    expect(applied.ok, "success", applied)
    expect(service.try_to_pay(), "a payment", "none")


def short_of_sites(site):
    service = site.service(names=TWO_SITES, sites_needed=2)
    service.kill("spare1")
    require(
        within(LONG, lambda: any(service.status(it).get("too_few_sites") for it in THREE)),
        "no want",
    )
    return service


def test_every_replica_names_the_want_of_sites(site):
    service = short_of_sites(site)
    for name in THREE:

        def names_it(name=name):
            return "needs 2 sites" in str(service.call(name, "/v1/directory", caller="operator"))

        expect(within(LONG, names_it), f"{name} to name the cause", "another")


def test_only_an_operator_is_shown_an_unconfirmed_directory(site):
    service = short_of_sites(site)
    path = "/v1/directory?unconfirmed=true"
    assert [service.ask(path, caller=it)[0] for it in ("operator", "banks/bank")] == [200, 403]


def test_a_leader_that_may_have_been_replaced_refuses_no_change_for_good(site):
    """The other site may have gone on by a recovery, with replicas that this one does not know."""
    service, answers = short_of_sites(site), []
    removals = [{"remove_replica": {"name": name}} for name in THREE]
    request = {"changes": [{"sites_needed": 1}, *removals]}

    def is_judged():
        answers.append(service.call(service.leader(), "/v1/directory", request, "operator"))
        return "no replica" in str(answers[-1])

    require(within(LONG, is_judged), answers[-1])
    expect(answers[-1][0] == 503, "no final answer", answers[-1])


def test_a_leader_without_a_majority_does_not_advise_lowering_the_number(site):
    def advice(name):
        said = service.status(name).get("message") or ""
        return "needs 2 sites" in said and said

    service = short_of_sites(site)
    leader = within(LONG, lambda: next(filter(advice, THREE), None))
    require(within(LONG, lambda: "--sites-needed" in (advice(leader) or "")), "no advice")
    service.kill(*(name for name in THREE if name != leader))
    is_dropped = within(LONG, lambda: "--sites-needed" not in (advice(leader) or "--sites-needed"))
    expect(is_dropped, "only advice that works", service.status(leader).get("message"))
