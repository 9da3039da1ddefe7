# A leader takes a forgotten id for used

**Found by** a model, testing ids. With `forget_ids_after`, a look-up gave 404 for an id, yet a new payment with it got the old result or `id_conflict`. No money moved. A restart ended it.

**Cause.** `RecentIds` keeps the last 50,000 to 100,000 ids however old they are, and a payment asks it first. So it shows on a quiet service with a lasting leader.

**Open.** No fix has been tried. A payment should pass over a recent use that its look-up already covers. Endings and returns use that table too.

**Test.** `field/ids/test_half_forgotten.py`, marked as a known issue.
