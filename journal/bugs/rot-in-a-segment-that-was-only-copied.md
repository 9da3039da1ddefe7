# Rot in a segment that was only copied stopped a recovery behind its fence

**Found by** a model, testing recoveries from damaged sources.

**How it showed.** One disk was left, without its newest snapshot, and with a rotten payment in the segment before. The dry run promised every payment. The run restored
the state on every machine, and then refused for good with `ledger_damaged`.

**Cause.** The restore crosses that segment by its delta. The new replicas then copy what they have used, and wanted its transactions whole.

**Fix.** If no copy's transactions are sound, they keep the copy that the restore used, as the holder does.

**Cost.** None. Those transactions stay unreadable until a good copy is put back.

**Test.** `test_rot_that_the_restore_gets_past_does_not_stop_it_behind_the_fence`.
