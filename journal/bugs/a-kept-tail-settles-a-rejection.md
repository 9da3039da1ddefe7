# A rejected transfer settles in the last resort

**Found by** a model, testing a record of clients' requests against the promises. **It is open.**

A leader wrote a transfer and was cut off. The next leader rejected its resend. A disaster left only the first leader's disk, and the last resort kept its tail. `follow --accept` said nothing, and the resend got ACSC.

**Cause.** The last resort keeps what lies beyond `after`, which may be a dead branch. The client takes any id that the ledger has as dealt with. At least `--accept` should name each noted rejection that now stands. To keep the promise, no payment beyond `after` may be executed.

**Test.** `field/losses/test_deposed_leaders_tail.py`, which is expected to fail.
