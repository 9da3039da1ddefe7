# Half of a rejected group settled after a loss

**Found by** a model, testing the clients.

**How it showed.** An atomic group was rejected, and a loss took that. Its saved file was then paid without `--atomic`, or cut to one row. One row settled alone.

**Cause.** `kedge pay` reads a retry's group from the ledger, and the stand-ins that put the rejections back went one by one.

**Fix.** `pay` notes the group, and its stand-ins go as one atomic request. Like any rejection, it is put back only from the folder that noted it.

A second tester found that the note of three ids, the last of them a time, was read back as a hold's release. A group is now tried first.

**Cost.** One more line in the notes, and one more read when such a file is run again.

**Tests.** `test_half_of_a_group_whose_rejection_was_lost_is_not_retried` and `test_a_group_of_three_whose_ids_are_times_is_put_back_whole`.
