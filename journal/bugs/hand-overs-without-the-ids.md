# `apply` and the last resort return before the new nodes have the ids

**Found by** a model, testing the operator's tools. **It is open.**

Under a disk budget, new keepers had no room for `ids/`, and `apply` retired the old ones. Likewise a last resort exited 0 when its survivor paused before the ids were copied. Once the old disks and the archive were gone, only UUIDv7s paid.

**Cause.** `has_all_there_is` in `ids/src/jobs.rs` is true after any job has failed twice, and `is_whole` counts parts that are only in memory.

**Test.** Both in `field/keepers/test_keepers_without_ids.py`, which are expected to fail.
