"""`kedge apply` and `kedge status` mean the same by a warm spare."""

from rigs.descriptions import apply
from rigs.disks import slow_first_segment
from rigs.service import KEEPERS, LONG, THREE, expect, kedge, require, within


def test_apply_waits_for_a_spare_that_is_open_and_has_yet_to_check_its_history(site):
    def is_complete(name):
        return service.status(name).get("history_complete")

    service = site.service(names=(*THREE, "spare1", *KEEPERS[:3]), snapshot_every=250)
    service.pay(1500)
    require(service.opens(), "the nodes are not current")
    require(within(LONG, lambda: all(map(is_complete, service.names))), "history is missing")
    service.stop("spare1")
    slow_first_segment(site, service, "spare1")
    service.start("spare1")

    applied = apply(service)
    require(applied.ok, f"apply: {applied}")
    verdict = kedge("status", "--dir", service.office).json["verdict"]
    expect("1 of 1 spares are warm" in verdict, "a warm spare", verdict)
