"""The payee's bank returns a payment, less a fee. A second return of it is rejected."""

from kedge import Payment, PaymentName, new_id
from local import bank

buyer, seller = bank("bank01", cleo="EUR"), bank("bank02", shop="EUR")

order = new_id()
buyer.pay([Payment("cleo", "shop", 300, "EUR", "shoes", id=order)])

refund = Payment("shop", "cleo", 280, "EUR", "too small", returns=PaymentName("bank01", order))
for attempt in "first", "second":
    (outcome,) = seller.pay([refund])
    print(f"{attempt} return:", outcome.reason or outcome.status)
