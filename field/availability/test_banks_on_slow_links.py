"""A bank on a slow link gets the same answer, later. A client gives up on silence alone."""

from kedge import OutcomeUnknown, Payment, Unavailable
from rigs.bank_programs import Desk
from rigs.service import expect, known_issue

MEGABIT, REFERENCE = 125_000, "x" * 1000


@known_issue("Python gives a request up while it is being sent", always=False)
def test_a_large_request_is_paid(site):
    service = site.service(names=["replica1"], proxied=True, snapshot_every=200_000)
    service.slow_down(rate=MEGABIT)
    with Desk(service, site.dir / "desk").client(patience=30) as bank:
        try:
            bank.pay([Payment("A", "B", 1, "EUR", REFERENCE)] * 2000)
        except (OutcomeUnknown, Unavailable) as error:
            expect(False, "2,000 payments", error)
