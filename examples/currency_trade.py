"""Euros for dollars. Each bank holds its own leg, and an agent settles both or neither."""

from kedge import Decision, Hold, Payment, new_id
from local import bank

paris = bank("bank01", paris_eur="EUR", paris_usd="USD")
boston = bank("bank02", boston_eur="EUR", boston_usd="USD")
agent = bank("bank03")

trade, hold = new_id(), Hold(60_000, decider="bank03")
legs = [Decision(name, trade, confirm=True) for name in ("bank01", "bank02")]

paris.pay([Payment("paris_eur", "boston_eur", 1000, "EUR", id=trade, hold=hold)])
print("one leg:", [it.reason for it in agent.decide(legs, atomic=True)])

boston.pay([Payment("boston_usd", "paris_usd", 1100, "USD", id=trade, hold=hold)])
print("both legs:", [it.status for it in agent.decide(legs, atomic=True)])
