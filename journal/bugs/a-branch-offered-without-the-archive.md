# A branch was offered although the archive was unread

**Found by** a model, reading; another then showed it on real processes.

**How it showed.** Two keepers held a dead branch, and one the acknowledged payment. With the archive unmounted, the refusal offered the dead branch, and did not mention the archive.

**Cause.** A failed read of the archive counted as an archive that shows nothing.

**Fix.** As in the last resort, no loss is named while the archive is unread, unless the operator adds `--without-archive`. A floor that picks a branch needs no archive, so an offer
still holds once it was made. Branches that show only behind the fence begin a new attempt, which hears the archive.

**Tests.** `test_offered_branch.py`, and `no_branch_is_chosen_while_the_archive_cannot_be_read` in the command's model.
