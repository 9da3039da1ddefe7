"""Many workers of one bank return together."""

from contextlib import closing

from rigs.service import LONG, require, within


def test_a_read_that_waits_for_the_other_replicas_takes_none_of_its_banks_turns(site):
    """A bank has two. Held for a round trip each, they let in only twenty workers a second."""

    def turns_taken():
        with closing(service.connect("replica1", "operator", LONG)) as node:
            node.request("GET", "/metrics")
            lines = node.getresponse().read().decode().splitlines()
        return next(int(it.split()[1]) for it in lines if it.startswith("kedge_history_reads_t"))

    service = site.service()
    require(service.ask("/v1/checkpoint", seconds=LONG)[0] == 200, "no checkpoint")
    service.kill("replica2", "replica3")
    before = turns_taken()
    assert service.call("replica1", "/v1/checkpoint")[0] != 200
    assert turns_taken() == before
    service.start("replica2", "replica3")
    require(within(LONG, lambda: service.call("replica1", "/v1/checkpoint")[0] == 200), "no read")
    assert turns_taken() > before
