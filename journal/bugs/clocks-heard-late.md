# A page until a time that had passed left payments out

**Found by** CI on a loaded machine: `until` gave 34 payments for a moment at which the balance was later 36.

**Cause.** The leader takes a follower's reading as of when it arrives, so the service's time trails by the answers' delay, and steps back when that
grows. A read waited once for its time to come. If the clocks then seemed short of it, or a second short at the outset, the time counted as still to come. A balance
is refused then, but a page holds what there is so far. Blocks dated before that time were still in flight, and more followed. The same held if the leaf
that records the time was itself dated a moment too early. Our first guess, blocks that the keepers had yet to release, was wrong: a time is settled only by released ones.

**Fix.** Each reading also notes when it was asked for, which bounds that clock from above. A time is still to come only if it is over a second beyond the
median of those bounds. For any other the leader waits and records until the time is final, or gives a 503 after three seconds. Balances, statements, pages and reads
through mirrors all take this one path (`engine/horizon.rs`).

**Test.** `field/reads/test_final_times.py`: `a_page_is_final_although_the_clocks_are_heard_late`. Both cases failed before the fix, by 1 to 9 payments.
