# A status said that nothing was unarchived, just after a payment

**Found by** repeating the end-to-end suite. `going_back_to_an_earlier_certificate…` waits for `unarchived` 0 after a recovery, and once in six runs
the archive then lacked the opening. A model, testing the manual, had seen it once on a follower.

**Cause.** The status gave the last count of maintenance. That is 0 before the first count, and up to a turn old afterwards, while `commit`
beside it is current. An operator who waits for 0 before giving up the disks could lose the last payments.

**Fix.** The status subtracts what is known to be archived from its own `commit`.

**Cost.** After a start, `unarchived` shows the whole ledger for a moment sooner than it did.

**Test.** `test_a_payment_counts_as_unarchived_from_its_acknowledgement_on`, which fails without the fix.
