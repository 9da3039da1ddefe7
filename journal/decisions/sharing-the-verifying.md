# Making a reopened service whole

## The problem

After a reopen from S3, seven replicas verified 500,000 transactions a second, where a divided replay does 2.4 million. We had blamed
the two segments that each kept in flight. Old statements took 4 to 18 s.

The kernel here has no netem. So the runs below use one SeaweedFS behind a small proxy, which delays each request by 12 ms, caps a connection at
150 MB/s, and counts bytes. The history has 10.5 GB and 10 million accounts. The machine's load was 100 to 250, so trust the counts and not the times.

## Nothing was shared

The counter settled it: three replicas read 29.8 GB. Each begins before its peers have answered, so its share is the whole ledger. It
chose again only when its next segment was known to be done, and replicas that go in step never learn that in time. The test had let
them hear each other first, on a ledger of one batch.

| change | why |
| --- | --- |
| Choose again whenever the number of sharers or the own place changes | The cause. |
| After the first part, go to the *middle* of the own part of the rest | Its start is just where another replica is at work. |
| Go on past the part's end until something done is met | Otherwise a lone replica cuts the set into hundreds of runs. |
| Four segments in flight, and batches of 1 GiB | Each batch ends in a pause. |

Together: 12.6 GB, and 30 s in place of 79. Claims, as in the divided replay, would avoid the last fifth, but need a new call between replicas.

The scrub had a fault of the same kind. Its share turned with the replica's own count of passes, and each start counts as one. So after a restart two replicas
checked one share, and none another, for that day. A share now follows from the ids alone.

## A statement

All these together, on a quiet machine under payments: a quiet account's statement went from 1.28 s to 0.48 and 0.67, and the busiest one's from 1.65 to 0.98 and 1.12. Verifying went
from 50 s to 16.5 and 15.0. What deltas say of an account is also remembered, since a trace showed one statement reading the same delta four times.

| what it waited for | what was done |
| --- | --- |
| The epoch's first snapshot, since the sealer followed no entry before that was written | Readers are shown the entries meanwhile. Its pieces had all been encoded before any was written, 450 MB of new pages; now 32 at a time. |
| Each probe for a time proved a segment, which takes a descent | The summaries' pointers and times are believed, several at once, and only the two neighbours are proved. Then eight probes at a time. Interpolation was not tried: real traffic is far from even. |
| A walk through the rotation, about ten round trips | The manifest names those summaries, so they are read at once. |
| Half a segment, for a past balance | Skipped if the segment's delta does not have the account. |
| A descent and a walk of 16 segments on every page | Only if the nearest delta does not have the account. |
| The budget, which it shared thread for thread with the verifying | Checks get what reads leave, and an eighth more, so that readers cannot stop them. |
