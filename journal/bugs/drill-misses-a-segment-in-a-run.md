# A drill takes a segment that is archived only as a run for a lost one

**Found by** a model, repeating the field tests with slow renames. A replica crashed after it had begun a new segment, and before it had sealed the one before. It was started with `--hold`,
uploaded both as runs, and reported nothing unarchived. `kedge rehearse` refused that archive with `ledger_damaged`, though it said that the files restore and that a recovery would keep those payments.

**Cause.** The newest run names a sealed segment as its predecessor, and the drill asks for that file. A replica on hold seals nothing. This was read from the files, and not traced in the code.

**Fix.** The drill already tried what a recovery would take before the gap, and that lets the runs stand in for the segment. It now passes if that history ends at the same root.

**Test.** `field/archive/test_closed_replicas.py`.
