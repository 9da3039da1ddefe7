"""Three instant payments. The payee's bank accepts one, refuses one, and misses one."""

from kedge import Decision, Hold, Payment, new_id
from local import bank

payer, payee = bank("bank01", ann="EUR"), bank("bank02", bob="EUR")
start = payee.account("bob").as_of + 1

# The payer's bank sets the money aside.
rent, lottery, hasty = new_id(), new_id(), new_id()
payer.pay(
    [
        Payment("ann", "bob", 900, "EUR", "rent", rent, Hold(60_000), attachment=b"<Document/>"),
        Payment("ann", "bob", 50, "EUR", "lottery", lottery, Hold(60_000)),
    ]
)
print("set aside:", payer.account("ann").held)

# The payee's bank follows its feed, and decides. A real one would go on for ever.
for page in payee.feed(start, kinds="holds"):
    if holds := [it for it in page.transactions if it["status"] == "held"]:
        payee.decide([Decision(it["bank"], it["id"], it["reference"] == "rent") for it in holds])
        break

# Nobody decides this one in time.
payer.pay([Payment("ann", "bob", 7, "EUR", "hasty", hasty, Hold(100))])

# The payer's bank learns from its own feed how each has ended.
waiting = {rent, lottery, hasty}
for page in payer.feed(start, kinds="holds"):
    for each in page.transactions:
        if each["id"] in waiting and each["status"] != "held":
            print(f"{each['reference']}:", each["status"])
            waiting.remove(each["id"])
    if not waiting:
        break
print("set aside:", payer.account("ann").held)
