"""Plain curl, other people's COSE libraries and this package, against a running cluster."""

import json
from datetime import datetime

import pytest

from kedge import AccountChange, Movement, NewAccount, Payment, Refused, SequenceConflict
from kedge.verifier import Anchor, Rejected, verify_receipt
from real_cluster import PAYEE, PAYER, check_with_public_libraries


def test_public_libraries_verify_a_receipt_fetched_with_curl(cluster):
    payment = Payment(PAYER, PAYEE, 1250, "EUR", "paid with curl").to_json()
    body = json.dumps({"channel": "curl", "sequence": 1, "payments": [payment]})
    reply = cluster.curl("/v1/payments", "-H", "Content-Type: application/json", "-d", body)
    seqno = json.loads(reply)["results"][0]["seqno"]
    receipt = cluster.curl(f"/v1/transactions/{seqno}/receipt")
    assert b"paid with curl" in check_with_public_libraries(receipt, cluster.identity, seqno)


def test_a_bank_pays_once_and_proves_it_across_recoveries(cluster):
    payments = [Payment(PAYER, PAYEE, 5, "EUR", "rent"), Payment(PAYER, PAYEE, 10**7, "EUR")]
    with cluster.client("banks/bank01") as bank:
        before = bank.account(PAYER).balance
        settled, rejected = bank.channel("gw/1").pay(payments)
        assert settled.settled and rejected.reason == "insufficient_funds"
        receipt = bank.receipt(settled.seqno)

        cluster.do("recover")
        cluster.do("recover")

        assert bank.channel("gw/1", sequence=0).pay(payments) == [settled, rejected]
        with pytest.raises(SequenceConflict) as conflict:
            bank.channel("gw/1", sequence=0).pay(payments[:1])
        assert conflict.value.expected == 2 == bank.channel("gw/1").sequence + 1
        assert bank.account(PAYER).balance == before - 5
        assert next(bank.transactions(settled.seqno))["reference"] == "rent"
        with pytest.raises(Refused) as hidden:
            bank.account(PAYEE)
        assert hidden.value.status == 404

        anchor = Anchor.from_pem(cluster.identity.read_bytes())
        with pytest.raises(Rejected, match="not_endorsed"):
            verify_receipt(anchor, receipt)
        proven = verify_receipt(anchor, receipt, bank.chain(settled.seqno))
        assert (proven.seqno, proven.kind, proven.chain_links) == (settled.seqno, "payment", 2)
        assert proven.transaction == next(bank.transactions(settled.seqno))
        assert verify_receipt(anchor, bank.receipt(settled.seqno)).leaf == proven.leaf


def test_a_bank_follows_its_payments_and_draws_up_a_statement(cluster):
    with cluster.client("operator") as operator:
        operator.open_accounts([NewAccount("shop", "bank02", "EUR")])
        with cluster.client("banks/bank01") as payer, cluster.client("banks/bank02") as payee:
            feed, channel = payee.feed(account="shop"), payer.channel("shopping")
            (first,) = channel.pay([Payment(PAYER, "shop", 5, "EUR")])
            assert next(feed).transactions == [payee.transaction(first.seqno)]
            operator.change_accounts([AccountChange("shop", frozen=True)])
            (rejected,) = channel.pay([Payment(PAYER, "shop", 6, "EUR")])
            assert rejected.reason == "account_frozen"
            operator.change_accounts([AccountChange("shop", frozen=False)])
            (last,) = channel.pay([Payment(PAYER, "shop", 7, "EUR", "tea")])
            assert [each["seqno"] for each in next(feed).transactions] == [last.seqno]

            assert [account.id for account in payee.accounts()] == [PAYEE, "shop"]
            assert payee.account("shop", as_of=rejected.seqno).frozen
            statement = payee.statement("shop", since=datetime.fromisoformat(last.time))
            assert (statement.opening_balance, statement.closing.balance) == (5, 12)
            assert statement.movements == [Movement(last.seqno, last.time, PAYER, 7, 12, "tea")]
            assert len(payee.recoveries()) == payee.status()["epoch"]
