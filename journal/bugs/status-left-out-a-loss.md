# `kedge status` left out an accepted loss after a stall

**Found by** `a_reader_of_lost_transactions_is_refused_until_it_has_gone_back`, which failed once at a load near 1,000.

**Cause.** The command gave one node 3 s to list the recoveries. If that ran out, its verdict read as for a service that never lost anything.

**Fix.** It asks the nodes again, and reads again while one says that it works, until `--timeout`. If the recoveries stay unread, the verdict says so.

**Cost.** A node that says that it works, and answers no read, holds the command up for its whole timeout.

**Test.** `test_a_stall_hides_no_accepted_loss`, which fails without the fix.
