# A false introduction strands an honest mirror

**Found by** a model, testing the core. **It is open.**

An emptied mirror that reached no replica asked a neighbour. Given a false key of its own, it never found a second parent, even after the liar had gone. Told that there is no snapshot, it asked the same liar again for as long as that ran.

**Cause.** `Fleet::learn` looks the mirror up by the key that the introducer gave. And only `Unavailable` moves the uplink on, not `Behind`.

**Test.** Both in `field/mirrors/test_lying_introducers.py`, which are expected to fail.
