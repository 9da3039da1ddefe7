"""A bank gets the receipt of every transaction that it may read, and of no other."""

import pytest

from kedge import Refused
from kedge.verifier import Anchor, verify_receipt
from rigs.bank_programs import Desk


def test_a_bank_gets_receipts_for_its_accounts_and_limits(site, service):
    service.operate("change-accounts", "B", "--credit-limit", 500)
    anchor = Anchor.from_pem(service.identity.read_bytes())
    with Desk(service, site.dir / "desk").client() as bank:
        own = {it["seqno"]: it["kind"] for it in bank.transactions(kinds="all")}
        assert {"account", "account_change"} <= set(own.values())
        for seqno in range(1, max(own) + 1):
            if seqno in own:
                assert verify_receipt(anchor, bank.receipt(seqno), bank.chain(seqno)).seqno == seqno
            else:
                with pytest.raises(Refused, match="not_found"):
                    bank.receipt(seqno)
