# Restoring while operators approve

**The problem.** A dry run through keepers restored nothing, so empty machines fetched, verified and indexed everything after the last approval. The goal is
1 s from then until the last bank pays, at any size. [Staging](../designs/recovery.md#staging) moves the restore before it. **The goal is still missed.**

## Measured

`kedge bench regions every-machine --round-trip 30 --seconds 3 --only-rust --accounts N`, on a quiet machine with 32 cores and one disk. Three runs of each, in turn.
"Before" is this change's parent, not 0.4.0. Seconds; no payment was lost or doubled.

| | 100,000 accounts, before | staged | 10 million, before | staged |
| --- | --- | --- | --- | --- |
| the run's restore step | 0.76, 0.80, 0.71 | 0.18, 0.17, 0.14 | 2.78, 2.31, 2.25 | 0.40, 0.44, 0.39 |
| last approval to first replica open | 1.71, 1.84, 1.70 | 1.13, 1.17, 1.12 | 4.55, 5.01, 3.59 | 2.73, 2.94, 2.88 |
| last approval to last bank | 2.04, 2.31, 2.04 | 1.44, 1.55, 1.47 | 5.09, 7.27, 4.29 | 5.00, 3.52, 6.17 |
| first command to last bank | 2.43, 2.71, 2.43 | 2.68, 2.77, 2.64 | 5.48, 7.66, 4.68 | 7.48, 6.03, 8.50 |

At 10 million the service opens sooner, but **these runs show no gain for the last bank**. Minting and opening took 1.9 to 2.0 s, against 0.9 to 2.2, and the banks
0.6 to 3.3 s more. The cause was not profiled. A guess is that twelve nodes write segments and snapshots to one disk.

With no pause for approvals, staging **costs** time: 0.25 s at the median with 100,000 accounts, and 2 s with 10 million, where the ranges overlap. People take minutes.

## Choices

| option | why or why not |
| --- | --- |
| **The early restore that a recovery without keepers has** | Chosen. The state at a segment's start serves any end in that segment, and the run already cuts or extends a replica's log by root. |
| A phase of the command's state machine | No decision depends on staging. So it runs after the plan is saved, and the model is unchanged. |
| Write the files, so that a restart keeps them | A later look would take that disk for one with a ledger, and a dry run would change something. |
| Read the keepers first, as the run does | What comes from a keeper may have to be copied to the disk behind the fence. So the archive comes first, if it answers. |
| Let every machine in the operator's file read the keepers | The file may name one that was removed. The first draft admitted only the new replicas, but until the identity ended, although the plan might never be approved. It is now an hour. |

The first draft also dropped the state if the keeper whose log was read missed the fence. Only the log is dropped now.

## What is left

1. Find what grows in the mint, the opening and the first payments.
2. Fetch the ids' filters ahead. This benchmark has under a million ids, and so does not show them.
3. The run's look takes 0.37 s, since it waits for the dark spares as its dry run did.
4. Without an archive, the state's files are copied to the disk behind the fence.
