"""A service from 0.1.0 is upgraded, and then given keepers."""

from rigs.outages import WATCH
from rigs.service import KEEPERS, LONG, expect, kedge, known_issue, release, require, within


@known_issue("under a certificate from 0.1.0, keepers are never listed", always=False)
def test_keepers_are_listed_or_the_refusal_says_to_recover(site):
    with release("0.1.0"):
        service = site.service()
        service.pay(10)
        service.stop()
    service.start()
    is_upgraded = within(LONG, lambda: service.status("replica1").get("storage_format") == 4)
    require(is_upgraded, "the format stays old")
    service.prepare(*KEEPERS)
    service.start(*KEEPERS)
    added = kedge("keeper", "add", *KEEPERS, "--dir", service.office, "--timeout", WATCH)
    expect(added.ok or added.names("recover"), "keepers, or the way to them", added)
