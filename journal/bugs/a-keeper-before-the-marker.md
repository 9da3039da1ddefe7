# A test's keeper looked at the archive before it was marked

**Found by** CI, in one run of `test_empty_keepers_and_spares_copy_none_of_the_archived_history`.

**How it showed.** A keeper under a disk budget held all eleven segments, and the test allows three.

**Cause.** The test's. `kedge synth` leaves its archive unmarked, and the replicas mark it once they open. The keeper looked 60 ms before that, as its alarm and the marker's time show. It rightly leaned on no unmarked archive, and copied everything.

**Fix.** The test marks the archive first, as a service would have. Its checks are the same.

**Tried in vain.** The old test did not fail again in 200 runs on starved cores with uneven syncs. The new one passed 200.

**Cost.** None.

**Test.** The same.
