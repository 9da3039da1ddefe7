# An entry in one keeper's log stopped a recovery

**Found by** `field/recovery/test_seeded_alterations.py`, in its first run. A seed changes one field of a stored frame or note, or drops, repeats or inserts an entry, and mends the
checksums. The source is the archive, a mirror, a keeper, or a backup of this or an earlier release. The test recovers, pays, audits, loses every disk and recovers again.

**How it showed.** One of five keepers had a blank entry added to its open segment. It was taken to have the best log. The recovery minted, and then no other keeper
would record the new identity, since none could get that log. Each new attempt ended the same way.

**Cause.** By reading: keepers' logs are ranked by their last entry's id, which nobody signs. Not confirmed.

**Fix.** None yet.

**Test.** That one, which excuses this refusal for a keeper alone. Its 14 usual seeds are a sample, and do not reach every field. Of the notes, it changes only `reach`.

It also found that a mirror's log was cut at a repeated entry without a word. The recovery now names that file. `KEDGE_ALTERATIONS` chooses others.
