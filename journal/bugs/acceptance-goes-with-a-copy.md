# An operator's `--accept` went with a copy of his folder

**Found by** a model, testing the fixes to the clients. An operator who had not run the recovery accepted it in his own folder. That was copied over a bank's, whose payment was lost, and the bank paid on.

**Cause.** Only a decision that `kedge recover` publishes was [bound to its folder](copied-folder-accepted-a-loss.md). `--accept` left no such mark in the state.

The tester also once saw a copy of the recovering folder do this, with a sole replica that was put back from an image. That recovery presumably admitted no loss, and the copy overwrote the only checkpoint that showed it.

**Fix.** An operator's `--accept` lists a line too, with what the recoveries since his last identity admit, and the state keeps it. If they admit nothing, the line still stops a bank in a copy, since he may have given up checkpoints that a rollback took.

Binding a bank's own acceptance would halt it again whenever its folder moves. So a command counts as an operator's only with `--dir`.

**What no fix can do.** A copy that overwrites a bank's only checkpoint hides a rollback that no recovery admits and no operator has accepted.

**Cost.** A bank that starts from such a copy halts once.

**Test.** `test_a_copy_of_an_operators_folder_accepts_no_loss`.
