"""A change of keepers while the archive is out of reach, under a disk budget."""

from rigs.guarded import approved, describe, pay, start
from rigs.service import LONG, expect, kedge, known_issue, require, sealed_ends, within


@known_issue("the office's checkpoint is old", always=False)
def test_a_change_of_keepers_does_not_shut_the_operators_out(site):
    (archive := site.dir / "archive").mkdir()
    service = start(site, archive=archive, disk_budget="500KB")
    require((read := kedge("balance", "B", "--dir", service.office)).ok, read)
    pay(service, "invoice", 8000, "x" * 100)

    def has_dropped(name):
        return min(sealed_ends(service.data(name)), default=0) > 4000

    require(within(LONG, lambda: all(map(has_dropped, service.names))), "nothing was dropped")
    archive.rename(site.dir / "unmounted")
    archive.mkdir()
    describe(service, add=["keeper7"], drop=["keeper1"])
    service.start()
    applied = approved(service, "apply", "--dir", service.office)
    require(applied.ok or applied.names("history_unread"), f"apply: {applied}")
    pay(service, "after", 1)

    stopped = kedge("bank", "stop", "bank", "--dir", service.office, "--timeout", 5)
    expect(applied.ok and stopped.ok, "the operators' commands to work", f"{applied}; {stopped}")
