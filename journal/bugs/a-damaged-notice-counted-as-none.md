# A damaged notice counted as none

**Found by** a model, testing the fixes to unread sources.

**How it showed.** A service without keepers was recovered onto new machines, which then stopped. One bit of the archive's notice
flipped. The lost replicas started, reopened the ended identity and acknowledged a payment.

**Cause.** The look for a notice took a file that did not decode for one that was absent.

**Fix.** Such a file leaves the question open, as an archive that cannot be read does. The restart waits, and its status names the file.
The new replicas, if they run, write the notice again.

**Rejected.** Waiting only if the archive also shows a later epoch: the notice can get there before the opening does.

**Cost.** Without keepers, junk under that very name holds a total restart up until it is deleted. Whoever can write it could do the
same by deleting the marker. It fences nobody.

**Tests.** `field/rollbacks/test_damaged_notices.py`.
