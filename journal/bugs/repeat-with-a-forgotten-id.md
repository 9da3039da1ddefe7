# A faithful repeat got `sequence_conflict`

**Found by** a model, testing ids. With `forget_ids_after`, a channel's request had one payment settled and one refused as `id_too_old`. Its repeat got a 409, which says that nothing was applied.

**Cause.** An unused old id may have been refused, or used and then forgotten. The leader did not tell which, and answered as for another request.

**Fix.** It counts the request's leaves that no other member has. With none, all such ids were refused; with one for each, all were used. Otherwise, or for a hold, it says that the request was applied and where, under `outcome_unknown`.

**Cost.** One more pass over a repeat that has ids.

**Test.** `field/ids/test_forgetting.py`.
