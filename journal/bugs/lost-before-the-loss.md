# `kedge lost --after` passed a disk that it had not compared

**Found by** a model, testing the operator's tools.

**How it showed.** Every other disk was rolled back and paid on, and a loss was accepted at or beyond this disk's end. The command listed none of its 1,000 lost
payments, and exited 0. With `--bank` and no note of the recovery it did so for a longer log too.

**Cause.** A log with nothing beyond the seqno was skipped, and only a row could raise a doubt.

**Fix.** Unless `--nothing-kept` stands in for a note, the command exits 0 only if the disk has the root at which the recovery's link ended the identity. A mirror that has set a forked log aside never passes.

**Cost.** A disk that merely lagged looks the same, and gets `not_checked` too. Its node must run with the new certificate.

**Tests.** `test_a_log_that_parted_before_the_loss_does_not_pass_for_listed`, whose three cases fail without the fix, and `test_a_log_that_ends_in_the_recoverys_root_has_lost_nothing`.
