# One unreadable segment in the archive ends a replica's scrub

**Found by** a model, testing the operator's tools. **It is open.**

One archived segment gave EIO. Others then rotted, and two days later that replica's share was still rotten. The unreadable file was not written again.

**Cause.** `history/src/maintenance/archive.rs` puts the segment off without noting it, so the pass never ends and no other begins.

**Test.** None. It was shown with a preload that skips the steady clock, in a run of two minutes that waits by time. The scrub shows no state that a test could wait for instead.
