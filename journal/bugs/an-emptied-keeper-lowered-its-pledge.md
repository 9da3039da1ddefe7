# An emptied keeper lowered its pledge

**Found by** a model, testing the fixes to the keepers. Two keepers started on empty disks, and were then restored from backups. They counted, and a
recovery dropped 100 acknowledged payments as lossless.

**Cause.** Each pledged the end of the short log that it had copied. Only the data directory knew of the loss, and the backup replaced that.

**Fix.** The pledge stays as it is while the disk is not whole. It is set as the keeper wakes, before any answer counts.

**Cost.** None. **Test.** `field/keepers/test_damaged_keepers.py`.
