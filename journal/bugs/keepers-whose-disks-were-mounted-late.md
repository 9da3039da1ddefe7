# Keepers whose disks were mounted late called them rolled back

**Found by** a model, testing the fixes to the keepers. Three keepers ran once on bare mount points. With their intact disks back, none counted again.

**Cause.** Each had pledged an unreleased block that it took onto the bare mount point, although it did not count.

**Fix.** [The pledge stays as it is](an-emptied-keeper-lowered-its-pledge.md) while the disk is not whole.

**Cost.** None. **Test.** `field/keepers/test_damaged_keepers.py`.
