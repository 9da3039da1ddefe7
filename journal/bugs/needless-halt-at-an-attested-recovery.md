# A bank halted at an approved recovery on attested keepers

**Found by** a test, run many times on starved cores with uneven syncs.

**How it showed.** A running Python client that paid within half a second of the opening halted with `disks_attested`.

**Cause.** Not known. We guessed that a replica gave its lineage before it had the keepers' succession, and made it wait for that. The halt came again.

**Fix.** None yet.

**Test.** `test_rotated_operators_lead_banks_and_a_mirror_that_slept`, which excuses that halt alone.
