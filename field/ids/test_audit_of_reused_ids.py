"""A payment is returned. Its id is forgotten and used again, and that payment is returned too."""

import os
import secrets

from rigs.clocks import clocks_off_by
from rigs.guarded import start
from rigs.holds import pay, statuses
from rigs.operators import change
from rigs.service import LONG, expect, known_issue, require, within

HOUR = 3600


def row(id, payer="A", payee="B", **more):
    return {"id": id, "from": payer, "to": payee, "amount": 7, "currency": "EUR", **more}


@known_issue("the audit takes the second return for a repeat of the first", always=False)
def test_the_audit_passes(site):
    (clock := site.dir / "clock").write_text("+0\n")
    from_file = {"FAKETIME_TIMESTAMP_FILE": str(clock), "FAKETIME_NO_CACHE": "1"}
    service = start(site, ["replica1"], snapshot_every=5)
    change(service, "policy", "--forget-ids-after", 1)
    service.stop()
    with clocks_off_by("+0"):
        del os.environ["FAKETIME"]
        os.environ |= from_file
        service.start()

    def pass_an_hour():
        service.signers.ahead = ahead = int(clock.read_text()) + HOUR
        (draft := clock.with_suffix(".new")).write_text(f"{ahead:+}\n")
        draft.rename(clock)
        body = {"payments": [row(secrets.token_hex(8)) for _ in range(5)]}
        require(within(LONG, lambda: service.ask("/v1/payments", body)[0] == 200), "no payment")

    def settle(payment):
        results = pay(service, [payment])
        require(statuses(results) == ["settled"], results)

    def return_it():
        settle(row(secrets.token_hex(8), "B", "A", returns={"bank": "bank", "id": "rent"}))

    settle(row("rent"))
    for _ in range(20):
        pass_an_hour()
    return_it()
    is_forgotten = within(
        LONG, lambda: pass_an_hour() or service.ask("/v1/payments/rent")[0] == 404
    )
    require(is_forgotten, "the id is not forgotten")
    settle(row("rent"))
    return_it()
    pass_an_hour()
    service.stop()
    audit = service.offline("audit", service.data("replica1"))
    expect(audit.ok, "an honest ledger to pass", audit)
