# Rejected tries used up the 100 parts of a return

**Found by** a model, testing the clients. After one part and 99 tries without funds, the second part got AM18.

**Cause.** The limit counted marks, and a rejected group uses one up.

**Fix.** Only settled marks count. A part that loses 200 races for a mark gets a 503, so that one message's work stays bounded.

**Cost.** A part reads every earlier try's mark, and those no longer have a limit.

**Test.** `test_rejected_tries_use_up_no_part_of_a_return`.
