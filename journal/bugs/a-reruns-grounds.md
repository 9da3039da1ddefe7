# A rerun claimed a quorum that the first run lacked

**Found by** a model, testing recoveries. A run went ahead on three disks of five with `--disks-intact`, and was killed. Its rerun reported
`quorum`, five of five, although that nothing was lost still rested on the operator's word.

**Cause.** The rerun counted the disks of the identity that the first run had left. Only a loss was carried over.

**Fix.** The report gives the weakest grounds of all steps since the identity that last served. The operator's note keeps a bare majority, so the dry run gives it too.

**Cost.** One more field in `service.recovery-….json`. The links are unchanged.

**Test.** `field/recovery/test_rerun_grounds.py`.
