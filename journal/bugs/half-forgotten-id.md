# A leader took a forgotten id for used

**Found by** a model, testing ids. With `forget_ids_after`, a look-up gave 404 for an id, yet a new payment with it got the old result or `id_conflict`. No money moved. A restart ended it.

**Cause.** `RecentIds` keeps the last 50,000 to 100,000 ids however old they are, and a payment asked it first. So it showed on a quiet service with a lasting leader.

**Fix.** A payment, a cancellation and a return ask that table only about what came after their look-up. For the rest the look-up has the last word, as it has after any election.

A decision on a hold that ended lately is still answered from the table with no look-up. That answer is the hold's true ending.

**Cost.** One comparison for each id that the table has, on a payment's path.

**Test.** `field/ids/test_half_forgotten.py`.
