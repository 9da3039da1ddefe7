# One call with another key halted the operator in a copy of his folder

**Found by** a model, testing the fixes to the clients. After a loss the operator's folder was copied. A command there with `--as`, or with a second operator's `--cert`, halted. From then on so did the operator's own.

**Cause.** It came with [the fix for copied folders](copied-folder-accepted-a-loss.md). Any `--cert` was taken for a bank's, and `State::meet` stored a bank's halt for every caller.

**Fix.** Each client works that halt out for itself, from the line in the state, and stores nothing. The key of any operator whose certificate is in the folder counts as an operator's. An `--accept` in the copy, by an operator or a bank, ends the halt there.

**Cost.** One more look at the list's inode whenever a client reads its files.

**Test.** `test_operators_work_in_a_copy_of_their_folder`.
