# An unattended recovery waits 15 s for keepers whose disks hang

**Found by** a model, repeating the field tests under load. With two keepers' disks hung, a recovery took either 8 s or about 20 s, which is its test's limit. Nothing was lost.

**Cause.** A run with only three answers to its fence [waits for a fourth keeper that lives](slow-keepers-weakened-the-grounds.md), unless that one has refused its look, as a hung one does after 5 s.
An unattended run takes a keeper's look from its report of silence, and that report checks no disk. A hung keeper that has reported thus never refuses, and gets the whole 15 s.

**Fix.** The run asks each keeper that it waits for to look again, which needs a write and no sync. One that has not answered in 2 s is done without.

**Not done.** A flat, shorter wait. Two keepers whose syncs take 0.7 s would then lose the recovery its margin.

**Cost in safety.** A keeper whose disk holds a write up for over 2 s is taken for down. The link then says `majority_running`, as with two keepers down. That is lossless for any
crash or rollback, but not if one of the three lies about what it holds; four reports outlast that too. A disk that takes writes and finishes no sync is still awaited for 15 s.

**Test.** `field/unattended/test_faulty_keepers.py`.
