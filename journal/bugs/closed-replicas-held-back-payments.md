# Replicas that could not reopen kept their last payments from the archive

**Found by** a model, testing the fixes to archiving.

**How it showed.** The power failed just after a payment, and one replica returned. The payment never reached the archive, and no alarm said so. With keepers nothing did.

**Cause.** Only a later block shows that one was committed, and only committed entries were uploaded. Reading found two more cases: replicas that
elect a leader and lack their keepers, and an open replica that never hears of the last commit.

**Fix.** Any replica that is closed, or whose unapplied payments stand still, uploads its whole log, and raises the alarm if that hangs. A signed commit
point is a released one, so keepers need no exception. What lies beyond it goes to `unconfirmed/`. A search ranks that as it does a spare's log:
it is kept, a loss is recorded from before it, and it is no witness against enough disks.

**Not chosen.** Putting the end among the runs: a deposed leader's block would then pass for committed, and make a lossless recovery record a loss.

**The bound.** A machine that is off uploads nothing, so the 15 s need a running replica that has the payment.

**Cost.** Each search of an archive makes one more listing. A stall of 2 to 4 s has a replica read, verify and upload its open segments.

**Tests.** `field/archive/test_closed_replicas.py`.
