# A test did not expect a drill to name an uncommitted end

**Found by** CI, in one run of `test_snapshots_slices_replays_and_the_audit_agree`.

**How it showed.** The drill from the oldest snapshot warned `not_checked` beside `history_unread`, and the test allowed only the second.

**Cause.** The test's. It stopped all three replicas half a second after a recovery, and drilled the leader's disk. The logs show that the leader waited its full 1.5 s for a commit after its followers had left. So it had written an entry by itself, most likely a cut's evidence, that nobody else took. The warning was true.

**Fix.** The test allows that one warning, and only if the drill from the newest snapshot gives it word for word. One other test requires a drill without warnings after a stop. It already awaited the evidence, and now awaits the block that signs it too.

**Tried in vain.** The test did not fail again in 24 runs on starved cores with uneven syncs. Our first guess was a hand-over amid the stop, which left no such end in 120 runs. With the followers killed and one more entry forced on the leader, the old assertion fails with CI's message and the new one passes.

**Cost.** None.

**Test.** The same. `field/backups/test_verdicts.py` shows the warning itself.
