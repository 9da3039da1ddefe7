# A bank halted at an approved recovery on attested keepers

**Found by** a test, run many times on starved cores with uneven syncs.

**How it showed.** A running Python client that paid within half a second of the opening halted with `disks_attested`, in 3 of 20 runs.

**Cause.** A node withholds its lineage until the plan's replicas have said that the identity opened. It did not wait if the last step had a succession. But keepers also sign one for an attested recovery, and a bank follows that only by the approval.

**Fix.** A node waits for that word unless every step is both signed and lossless.

**Tried in vain.** We first guessed that the keepers' succession was what came late, and made a replica wait for that. The test had shown only the halt's code. Its message named the missing word.

**Cost.** After such a recovery, a node gives its lineage one round trip later.

**Test.** `test_rotated_operators_lead_banks_and_a_mirror_that_slept`.
