"""The payment rules, written again from the interface, and run over the final ledger."""

from bisect import bisect_right
from collections import defaultdict

from kedge.model import Json
from kedge_checker.record import OPERATOR

LARGEST = 2**63 - 1


class Books:
    """Every balance and channel, as of every seqno."""

    def __init__(self, ledger: list[Json]) -> None:
        self.ledger = ledger
        self.accounts: dict[str, Json] = {}
        """The transaction that opened each account."""
        self.reasons: dict[int, str | None] = {}
        """For each payment's seqno, why the rules reject it, or None if they settle it."""
        self.channels: dict[tuple[str, str], list[int]] = defaultdict(list)
        """For a bank's channel, the first seqno of request 1, 2, 3 and so on."""
        self._balances: dict[str, list[tuple[int, int]]] = {}
        for transaction in ledger:
            if transaction["kind"] == "payment":
                self._pay(transaction)
            elif transaction["kind"] == "account" and transaction["id"] not in self.accounts:
                self.accounts[transaction["id"]] = transaction
                self._balances[transaction["id"]] = [(transaction["seqno"], 0)]

    def at(self, seqno: int) -> Json | None:
        return self.ledger[seqno - 1] if 1 <= seqno <= len(self.ledger) else None

    def balance(self, account: str, seqno: int) -> int | None:
        """None if the account was not open by then."""
        changes = self._balances.get(account, [])
        after = bisect_right(changes, seqno, key=lambda change: change[0])
        return changes[after - 1][1] if after else None

    def balances(self, seqno: int) -> dict[str, int]:
        found = {account: self.balance(account, seqno) for account in self.accounts}
        return {account: balance for account, balance in found.items() if balance is not None}

    def may_read(self, caller: str, transaction: Json) -> bool:
        if caller in (OPERATOR, transaction.get("bank")):
            return True
        settled = transaction["kind"] == "payment" and transaction["status"] == "settled"
        return settled and self.accounts.get(transaction["to"], {}).get("bank") == caller

    def _pay(self, payment: Json) -> None:
        seqno = payment["seqno"]
        starts = self.channels[payment["bank"], payment["channel"]]
        if payment["sequence"] > len(starts):
            starts.append(seqno)
        self.reasons[seqno] = self._reason(payment)
        if self.reasons[seqno] is None:
            for side, sign in (("from", -1), ("to", 1)):
                changes = self._balances[payment[side]]
                changes.append((seqno, changes[-1][1] + sign * payment["amount"]))

    def _reason(self, payment: Json) -> str | None:
        payer, payee = self.accounts.get(payment["from"]), self.accounts.get(payment["to"])
        if payer is None or payee is None:
            return "unknown_account"
        if payer["bank"] != payment["bank"]:
            return "not_owner"
        if payer is payee:
            return "same_account"
        if not payment["currency"] == payer["currency"] == payee["currency"]:
            return "currency_mismatch"
        if self._balances[payer["id"]][-1][1] - payment["amount"] < -payer["credit_limit"]:
            return "insufficient_funds"
        if self._balances[payee["id"]][-1][1] + payment["amount"] > LARGEST:
            return "overflow"
        return None
