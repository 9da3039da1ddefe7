# An operator's `--accept` goes with a copy of his folder

**Found by** a model, testing the fixes to the clients. An operator who had not run the recovery accepted it in his own folder. That was copied over a bank's, whose payment was lost, and the bank paid on.

**Cause.** Only a decision that `kedge recover` publishes is [bound to its folder](copied-folder-accepted-a-loss.md). `--accept` leaves no such mark in the state.

The tester also once saw a copy of the recovering folder do this, with a sole replica that was put back from an image. That recovery presumably admitted no loss, and the copy overwrote the only checkpoint that showed it.

**Open.** No fix has been tried. An operator's `--accept` should publish a line too, and keep it in the state.

**Test.** `field/following/test_copied_folders.py`, marked as a known issue.
