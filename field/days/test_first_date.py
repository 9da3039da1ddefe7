"""A service that is open, and has had no write yet."""

from rigs.guarded import DEFAULTS
from rigs.service import THREE, expect, kedge, known_issue, require


@known_issue("only the first write gives a ledger a date")
def test_it_has_a_date_or_gives_advice_that_can_work(site):
    service = site.machines(site.dir / "office", THREE)
    service.init(banks=["bank"], **DEFAULTS)
    service.start()
    require(service.opens(), "the service did not open")
    day = kedge("day", "--dir", service.office, "--timeout", 10)
    expect(day.ok or not day.names("try again"), "the date, or other advice", day)
