# Half of a rejected group settled after a loss

**Found by** a model, testing the clients.

**How it showed.** An atomic group was rejected, and a loss took that. Its saved file was then paid without `--atomic`, or cut to one row. One row settled alone.

**Cause.** `kedge pay` reads a retry's group from the ledger, and the stand-ins that put the rejections back went one by one.

**Fix.** `pay` notes the group, and its stand-ins go as one atomic request. Like any rejection, it is put back only from the folder that noted it.

**Cost.** One more line in the notes, and one more read when such a file is run again.

**Test.** `test_half_of_a_group_whose_rejection_was_lost_is_not_retried`.
