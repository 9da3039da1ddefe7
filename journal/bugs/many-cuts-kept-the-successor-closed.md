# An intruder's unreleased cuts kept the operators' successor closed

**Found by** a model, testing the fixes to the keepers' guard. It was new with them.

He gave the keepers 3,100 cuts that released nothing. The operators' recovery recorded a successor, and the keepers then refused its every block. With 44,000 cuts no successor was recorded at all.

**Cause.** An operators' opening had evidence for every cut that lacked it. That passed the new bounds on a segment's evidence, and on a successor's record.

**Fix.** An opening has evidence for the newest 256 cuts at most. A sound service leaves a few.

**Cost.** Older cuts of such a log get no snapshot.

**Left.** Unreleased cuts still have no bound, and each costs a recovery time. The case of 44,000 was not run again.

**Test.** `field/keepers/test_many_cuts.py`.
