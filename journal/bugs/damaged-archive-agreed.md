# A damaged archive counted as agreeing with the disks

**Found by** a model, testing recoveries.

**How it showed.** Every machine of a service without keepers was put back from an image. The archive had 300 more payments, and one bit had
rotted in the first run of them. The recovery dropped them all, and recorded that nothing was lost.

**Cause.** The archive was compared only as far as its runs could be joined. What was wrong beyond that was a warning, which this path never read.

**Fix.** The search reports what it could not reach. The signed end of a later run is a witness like any other. A damaged file that may hold
more than the disks, a snapshot beyond them, or a later identity's run with a damaged head counts as an archive that was left out:
restarted machines then record a possible loss, unless the operator gives `--disks-intact`.

**Rejected.** Doubting the disks for any damage. Rot in a run that they are past would turn every power cut into a recorded loss.

**Limit.** Runs that are all deleted, with nothing after them, look like an archive that was behind.

**Test.** `field/recovery/test_damaged_runs.py`.
