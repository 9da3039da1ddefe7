# One call with another key halts the operator in a copy of his folder

**Found by** a model, testing the fixes to the clients. After a loss the operator's folder was copied. A command there with `--as`, or with a second operator's `--cert`, halted. From then on so did the operator's own.

**Cause.** It came with [the fix for copied folders](copied-folder-accepted-a-loss.md). Any `--cert` is taken for a bank's, and `State::meet` stores a bank's halt for every caller.

**Open.** No fix has been tried. That halt should be decided for each caller and not stored, and every operator's key should count as the operator.

**Test.** `field/following/test_copied_folders.py`, marked as a known issue.
