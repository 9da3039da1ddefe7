"""A bank asks for ids of another's, while the history that has them is out of reach."""

from rigs.guarded import pay, start
from rigs.service import LONG, expect, known_issue, require, sealed_ends, within


@known_issue("a used id is read before the caller's right to it is checked", always=False)
def test_a_used_id_gets_the_same_answer_as_an_unused_one(site):
    (archive := site.dir / "archive").mkdir()
    service = start(site, banks=["bank", "third"], archive=archive, disk_budget="500KB")
    pay(service, "invoice", 8000, "x" * 100)

    def has_dropped(name):
        return min(sealed_ends(service.data(name)), default=0) > 4000

    def told(id):
        return service.call(leader, f"/v1/payments/{id}?bank=bank", caller="banks/third")[0]

    require(within(LONG, lambda: all(map(has_dropped, service.names))), "nothing was dropped")
    # Nothing of those payments stays in a node's memory.
    service.stop()
    service.start()
    require(service.opens(), "the service did not reopen")
    leader = service.leader()
    require(within(LONG, lambda: told("unused") == 404), "no answer")
    archive.rename(site.dir / "unmounted")
    expect((used := told("invoice-300")) == (unused := told("never")), unused, used)
