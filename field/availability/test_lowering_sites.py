"""Too few sites work, and the operators lower `sites_needed`."""

from rigs.service import LONG, THREE, expect, require, within

TWO_SITES = {**dict.fromkeys(THREE, "north"), "spare1": "south"}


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
