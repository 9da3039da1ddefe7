"""The payment rules, written again from the interface, and run over the final ledger."""

from array import array
from bisect import bisect_right
from collections import defaultdict

from kedge.model import Json
from kedge_checker.record import OPERATOR

LARGEST = 2**63 - 1


class Account:
    def __init__(self, opening: Json) -> None:
        self.opening = opening
        self.seqnos = array("q", [opening["seqno"]])
        self.balances = array("q", [0])
        """The balance from each of `seqnos` on."""

    def add(self, seqno: int, amount: int) -> None:
        self.seqnos.append(seqno)
        self.balances.append(self.balances[-1] + amount)


class Books:
    """Every balance and channel, as of every seqno."""

    def __init__(self) -> None:
        self.channels: dict[tuple[str, str], list[int]] = defaultdict(list)
        """For a bank's channel, the first seqno of request 1, 2, 3 and so on."""
        self._accounts: dict[str, Account] = {}

    def apply(self, transaction: Json) -> str | None:
        """Executes the next transaction. Returns why the rules reject it, if they do."""
        if transaction["kind"] == "payment":
            return self._pay(transaction)
        if transaction["kind"] == "account" and transaction["id"] not in self._accounts:
            self._accounts[transaction["id"]] = Account(transaction)
        return None

    def opening(self, account: str) -> Json:
        """The transaction that opened the account, which is empty if none did."""
        return self._accounts[account].opening if account in self._accounts else {}

    def balance(self, account: str, seqno: int) -> int | None:
        """None if the account was not open by then."""
        found = self._accounts.get(account)
        after = bisect_right(found.seqnos, seqno) if found else 0
        return found.balances[after - 1] if found and after else None

    def balances(self, seqno: int) -> dict[str, int]:
        found = {account: self.balance(account, seqno) for account in self._accounts}
        return {account: balance for account, balance in found.items() if balance is not None}

    def may_read(self, caller: str, transaction: Json) -> bool:
        if caller in (OPERATOR, transaction.get("bank")):
            return True
        settled = transaction["kind"] == "payment" and transaction["status"] == "settled"
        return settled and self.opening(transaction["to"]).get("bank") == caller

    def _pay(self, payment: Json) -> str | None:
        seqno, amount = payment["seqno"], payment["amount"]
        starts = self.channels[payment["bank"], payment["channel"]]
        if payment["sequence"] > len(starts):
            starts.append(seqno)
        payer, payee = self._accounts.get(payment["from"]), self._accounts.get(payment["to"])
        if payer is None or payee is None:
            return "unknown_account"
        if payer.opening["bank"] != payment["bank"]:
            return "not_owner"
        if payer is payee:
            return "same_account"
        if not payment["currency"] == payer.opening["currency"] == payee.opening["currency"]:
            return "currency_mismatch"
        if payer.balances[-1] - amount < -payer.opening["credit_limit"]:
            return "insufficient_funds"
        if payee.balances[-1] + amount > LARGEST:
            return "overflow"
        payer.add(seqno, -amount)
        payee.add(seqno, amount)
        return None
