# After an import, empty keepers copied the whole history

**Found by** a model, measuring [on separate machines](../measurements/target-on-separate-machines.md). They replayed the archive, kept it past their budget, and filled their disks.

**Cause.** The replicas restored from the imported folder's snapshot, and kept no copy, since the opening's would soon be written. But that waits for the service to open, which
waits for the keepers. So those found no snapshot, and a node keeps all that restores its state.

**Fix.** A replica copies the snapshot that it restored from, unless the archive has it.

**Cost.** Such an import takes as much longer as that copy. **Test.** `field/backups/test_import.py`.
