"""The payment rules, written again from the interface, and run over the final ledger."""

from array import array
from bisect import bisect_right
from collections import Counter, defaultdict

from kedge.model import Json
from kedge_checker.record import OPERATOR

LARGEST = 2**63 - 1

Name = tuple[str, str]
"""A payment's bank and id."""


def name_of(payment: Json) -> Name:
    return payment["bank"], payment["id"]


class Account:
    def __init__(self, opening: Json) -> None:
        self.opening = opening
        self.seqnos = array("q", [opening["seqno"]])
        self.balances, self.held = array("q", [0]), array("Q", [0])
        """Each from the same place in `seqnos` on."""
        self.promised = 0
        """What open holds would bring in."""

    def add(self, seqno: int, amount: int, held: int = 0) -> None:
        self.seqnos.append(seqno)
        self.balances.append(self.balances[-1] + amount)
        self.held.append(self.held[-1] + held)

    def covers(self, amount: int) -> bool:
        return bool(self.balances[-1] - self.held[-1] - amount >= -self.opening["credit_limit"])

    def has_room_for(self, amount: int) -> bool:
        return self.balances[-1] + self.promised + amount <= LARGEST


class Books:
    """Every balance and channel, as of every seqno."""

    def __init__(self) -> None:
        self.channels: dict[tuple[str, str], list[int]] = defaultdict(list)
        """For a bank's channel, the first seqno of request 1, 2, 3 and so on."""
        self._accounts: dict[str, Account] = {}
        self._open_holds: dict[Name, Json] = {}
        self._settled: dict[Name, Json] = {}
        self._returned: set[Name] = set()
        self._banks_by_key: dict[str, str] = {}
        self._banks_changed: dict[int, str | None] = {}

    def note_change(self, found: Json) -> None:
        """A bank may read the changes to the directory that concern it."""
        bank = None
        match found["change"]:
            case {"add_bank": added}:
                bank = self._banks_by_key[added["key"]] = added["name"]
            case {"revoke_key": revoked}:
                bank = self._banks_by_key.get(revoked["key"])
            case {"acknowledge_loss": it} | {"stop": it} | {"lift_stop": it} | {"credit_cap": it}:
                bank = it.get("bank")
        self._banks_changed[found["seqno"]] = bank

    def open(self, account: Json) -> None:
        self._accounts.setdefault(account["id"], Account(account))

    def pay(self, payment: Json) -> str | None:
        """Executes a payment that stands alone. Returns why the rules reject it, if they do."""
        starts = self.channels[payment["bank"], payment["channel"]]
        if payment["sequence"] > len(starts):
            starts.append(payment["seqno"])
        amount = payment["amount"]
        reason = self._objection(payment) or self._shortfall(payment, amount, amount)
        if not reason:
            self._make(payment)
        return reason

    def pay_together(self, group: list[Json]) -> list[str | None]:
        """The same for a group, by each account's net change. A hold covers nothing."""
        spent: Counter[str] = Counter()
        gained: Counter[str] = Counter()
        for leg in group:
            spent[leg["from"]] += leg["amount"]
            gained[leg["to"]] += leg["amount"]
            if "hold" not in leg:
                spent[leg["to"]] -= leg["amount"]
                gained[leg["from"]] -= leg["amount"]
        reasons = list(map(self._objection, group))
        if not any(reasons):
            reasons = [self._shortfall(leg, spent[leg["from"]], gained[leg["to"]]) for leg in group]
        if "insufficient_funds" in reasons:
            reasons = [None if reason == "overflow" else reason for reason in reasons]
        elif set(reasons) <= {None, "overflow"} and (payers := self._out_of_range(group)):
            reasons = ["overflow" if leg["from"] in payers else None for leg in group]
        for blamed, reason in enumerate(reasons):
            if reason:
                return [reason if at == blamed else "group_failed" for at in range(len(group))]
        # Between two legs a balance may be below its limit, and no read of the present shows it.
        for account in spent.keys() | gained.keys():
            held = sum(leg["amount"] for leg in group if "hold" in leg and leg["from"] == account)
            self._accounts[account].add(group[-1]["seqno"], held - spent[account], held)
        for leg in group:
            self._note(leg)
        return reasons

    def _out_of_range(self, group: list[Json]) -> set[str]:
        """The payers whose balance would not fit after some leg."""
        moved: Counter[str] = Counter()
        found = set()
        for leg in (leg for leg in group if "hold" not in leg):
            for id, amount in (leg["from"], -leg["amount"]), (leg["to"], leg["amount"]):
                moved[id] += amount
                if abs(self._accounts[id].balances[-1] + moved[id]) > LARGEST:
                    found.add(id)
        return found & {leg["from"] for leg in group}

    def end(self, ending: Json) -> bool:
        """Ends a hold. Says whether it was open, with these terms."""
        if not (hold := self._open_holds.pop(name_of(ending), None)):
            return False
        payer, payee = self._accounts[hold["from"]], self._accounts[hold["to"]]
        moved = hold["amount"] * (ending["status"] == "settled")
        payer.add(ending["seqno"], -moved, -hold["amount"])
        payee.add(ending["seqno"], moved)
        payee.promised -= hold["amount"]
        if moved:
            self._settled[name_of(hold)] = hold
        elif "returns" in hold:
            self._returned.remove(name_of(hold["returns"]))
        terms = "from", "to", "amount", "currency"
        return ending["held_at"] == hold["seqno"] and all(ending[it] == hold[it] for it in terms)

    def opening(self, account: str) -> Json:
        """The transaction that opened the account, which is empty if none did."""
        return self._accounts[account].opening if account in self._accounts else {}

    def standing(self, account: str, seqno: int) -> tuple[int, int] | None:
        """Its balance, and how much is held. None if the account was not open by then."""
        found = self._accounts.get(account)
        after = bisect_right(found.seqnos, seqno) if found else 0
        return (found.balances[after - 1], found.held[after - 1]) if found and after else None

    def balances(self, seqno: int) -> dict[str, int]:
        found = {account: self.standing(account, seqno) for account in self._accounts}
        return {account: standing[0] for account, standing in found.items() if standing}

    def may_read(self, caller: str, transaction: Json) -> bool:
        if caller in (OPERATOR, transaction.get("bank")):
            return True
        if transaction["kind"] not in ("payment", "hold") or transaction["status"] == "rejected":
            return False
        decider = transaction.get("hold", {}).get("decider")
        return caller in (decider, self.opening(transaction["to"]).get("bank"))

    def may_prove(self, caller: str, transaction: Json) -> bool:
        is_own_change = self._banks_changed.get(transaction["seqno"]) == caller
        is_public = transaction["kind"] == "day_closed"
        return is_own_change or is_public or self.may_read(caller, transaction)

    def is_on_page(self, caller: str, transaction: Json) -> bool:
        """Unless it asks for holds, a bank is shown only those that moved its money."""
        if caller == OPERATOR or "hold" not in transaction or transaction["status"] == "rejected":
            return self.may_read(caller, transaction)
        banks = transaction["bank"], self.opening(transaction["to"]).get("bank")
        return transaction["status"] == "settled" and caller in banks

    def _objection(self, payment: Json) -> str | None:
        payer, payee = self._accounts.get(payment["from"]), self._accounts.get(payment["to"])
        if payer is None or payee is None:
            return "unknown_account"
        if payer.opening["bank"] != payment["bank"]:
            return "not_owner"
        if payer is payee:
            return "same_account"
        if not payment["currency"] == payer.opening["currency"] == payee.opening["currency"]:
            return "currency_mismatch"
        return self._objection_to_return(payment) if "returns" in payment else None

    def _objection_to_return(self, back: Json) -> str | None:
        paid = self._settled.get(name_of(back["returns"]))
        if not paid or self.opening(paid["to"])["bank"] != back["bank"]:
            return "unknown_original"
        is_reversed = (back["from"], back["to"]) == (paid["to"], paid["from"])
        if not is_reversed or back["amount"] > paid["amount"]:
            return "return_mismatch"
        return "already_returned" if name_of(paid) in self._returned else None

    def _shortfall(self, payment: Json, spent: int, gained: int) -> str | None:
        if not self._accounts[payment["from"]].covers(spent):
            return "insufficient_funds"
        return None if self._accounts[payment["to"]].has_room_for(gained) else "overflow"

    def _make(self, payment: Json) -> None:
        seqno, amount = payment["seqno"], payment["amount"]
        if "hold" in payment:
            self._accounts[payment["from"]].add(seqno, 0, amount)
        else:
            self._accounts[payment["from"]].add(seqno, -amount)
            self._accounts[payment["to"]].add(seqno, amount)
        if "id" in payment:
            self._note(payment)

    def _note(self, made: Json) -> None:
        if "hold" in made:
            self._open_holds[name_of(made)] = made
            self._accounts[made["to"]].promised += made["amount"]
        else:
            self._settled[name_of(made)] = made
        if "returns" in made:
            self._returned.add(name_of(made["returns"]))
