"""A clearing house settles a cycle's net positions in one step, and debits nobody itself."""

from kedge import Decision, Hold, Payment, new_id
from local import bank

members = {
    "bank01": bank("bank01", north="EUR"),
    "bank02": bank("bank02", south="EUR"),
    "bank03": bank("bank03", east="EUR", west="EUR"),
}
house = bank("bank04")

# North owes 700 and south 200. East is owed 500 and west 400. The house says who pays whom.
cycle, hold = new_id(), Hold(60_000, decider="bank04")
legs = [
    ("bank01", Payment("north", "east", 500, "EUR", id=f"{cycle}/1", hold=hold)),
    ("bank01", Payment("north", "west", 200, "EUR", id=f"{cycle}/2", hold=hold)),
    ("bank02", Payment("south", "west", 200, "EUR", id=f"{cycle}/3", hold=hold)),
]
decisions = []
for debtor, leg in legs:
    (held,) = members[debtor].pay([leg])
    print(f"{leg.payer} to {leg.payee}:", held.status)
    decisions.append(Decision(debtor, str(leg.id), confirm=True))

print("the cycle:", [it.status for it in house.decide(decisions, atomic=True)])
