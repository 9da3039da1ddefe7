# A test's deleted run came back

**Found by** one run of CI, in which `test_the_runbook_brings_back_all_that_was_archived` recovered where a refusal was due. Its output was not kept.

**Cause.** In that scene the bucket often has a single run, and at times two versions of it, since replicas repeat a slow upload. If such a repeat lands after the
test has deleted the run, nothing is hidden, and the recovery is right to go on. Putting the run back by hand gives just that outcome.

**Ruled out.** With a copy of the run in `unconfirmed/`, the recovery still refuses. So it does 200 s after the deletion, when the server still lists the hidden version.

**Fix.** The test lists the folder again after it has deleted. It expects what it did before. An upload that is later still could fail it again.
