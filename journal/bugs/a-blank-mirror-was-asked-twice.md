# A quick recovery said that a blank mirror had refused its key

**Found by** a test on a quiet machine, in about one run of eight.

A mirror that knows no keys says so to one call, and hangs up 200 ms later. A last resort that had opened by then sent its news on the same connection, and took the hang-up for a refusal.
It warned `not_admitted`, which tells the operator that his key may be revoked.

**Fix.** A mirror that has said that it is blank is not called again. It would turn the news away in any case, and finds the successor by itself.

**Test.** `test_a_mirror_on_an_empty_disk_casts_no_doubt_on_the_key`.
