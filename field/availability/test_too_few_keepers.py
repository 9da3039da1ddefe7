"""Too few keepers work, so the replicas can confirm nothing."""

from rigs.service import LONG, THREE, expect, within


def test_every_replica_names_the_want_of_keepers(site):
    service = site.service()
    service.kill("keeper2", "keeper3")
    for name in THREE:

        def names_it(name=name):
            return "keeper2, keeper3" in str(service.call(name, "/v1/directory", caller="operator"))

        expect(within(LONG, names_it), f"{name} to name the cause", "another")


def test_a_leader_that_may_have_been_replaced_refuses_no_change_for_good(site):
    """The keepers may have gone on by a recovery, with replicas that this one does not know."""
    service = site.service()
    leader, request = (
        service.leader(),
        {"changes": [{"remove_replica": {"name": it}} for it in THREE]},
    )
    service.kill("keeper2", "keeper3")
    status, reply = service.call(leader, "/v1/directory", request, "operator")
    expect(status in (503, 504), "no final answer", reply)
