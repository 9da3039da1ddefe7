# A group's running balances wrapped around

**Found by** a model, reading the code.

**How it showed.** In one atomic request A paid B 2^63-1 twice, and B paid both back. It settled. B's statement, and its balance `as_of` the second member, said -2.

**Cause.** A group was judged only by each account's net change. Readers add its members up one by one, in 64 bits.

**Fix.** A group is rejected with `overflow` if a payer's balance would not fit after any member. An account that is only paid was covered already. The check looks only at the sender's own accounts, and
comes before the payees', so it tells nothing of another bank's balance. Wider sums in the readers would have changed the API and every client, for a balance that no account may have.

The other sums of amounts were read too. Those of holds and caps are bounded or have 128 bits, ISO 20022 refuses what its digits cannot hold, and the rest wrap on the way to a balance that fits.

**Cost.** Such a cycle must come in another order.

**Tests.** `field/holds/test_greatest_amounts.py`, and the model and stories in `crates/books/tests/books/holds/`.
