# The mirror that a recovery started from could not follow it

**Found by** a model, testing recoveries.

**How it showed.** Every replica was lost, the mirror restarted, and the service was recovered onto new machines from its snapshot. The mirror asked for the certificate, and once
it had that, called only the dead replicas.

**Cause.** Its note of what it had seen lags by up to 5 s, so it asked for proof of a root in the hole before that snapshot. A certificate that it took without a proof made it forget the
machines that the recovery had named.

**Fix.** What it has seen includes the signed end of its log. The named machines join its contacts.

**Cost.** One small read at a start.

**Test.** `test_a_restarted_mirror_rejoins_a_recovery_from_its_own_snapshot`; both cases fail without the fix.
