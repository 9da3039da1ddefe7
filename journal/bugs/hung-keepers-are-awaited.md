# An unattended recovery waits 15 s for keepers whose disks hang

**Found by** a model, repeating the field tests under load. With two keepers' disks hung, a recovery took either 8 s or about 20 s, which is its test's limit. Nothing was lost.

**Cause.** A run with only three answers to its fence [waits for a fourth keeper that lives](slow-keepers-weakened-the-grounds.md), unless that one has refused its look, as a hung one does after 5 s.
An unattended run takes a keeper's look from its report of silence, and that report checks no disk. A hung keeper that has reported thus never refuses, and gets the whole 15 s.

**Open.** No fix has been tried. The run should ask each keeper that it waits for to look again.

**Test.** `field/unattended/test_faulty_keepers.py`, marked as a known issue. It still fails if no recovery comes.
