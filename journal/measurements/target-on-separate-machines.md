# The target on separate machines

**The question,** written before any machine was borrowed. On one machine of 32 cores the last Rust bank pays 1.6 to 1.7 s after two regions fail, but with
100,000 accounts and 5 s of history. Does that hold, with every answer right, at 10 and 100 million accounts and 200 GB, when each node has its own link and disk
and really loses power? And how far is a recovery onto empty machines from a plain fetch of its bytes? Fifteen nodes of 100 million accounts do not fit in
that machine's memory, nor the ledger on its disk, and it has no links to fill.

The least that answers it is a machine for each of 7 replicas, 3 spares and 5 keepers, one for the banks, and enough disks for the archive. Seven empty machines, and
those for the mirrors, join only for their runs.

**The answer** is in [the manual](earlier-figures-disaster.md). An unattended recovery does not grow with the ledger, but takes 2.2 to 3.6 s. One onto empty machines is far from
its goal. A second service of 10 million accounts ran while the large ledger was made, which took 880 s, and verified. It carried the mirrors: at 100 million, 500 of them would need 1,000 cores for their memory.

Each machine sent the banks' machine a datagram every 4 ms. The failure is the earliest last one, less the 15 ms that it travelled.

## Nobody acts

The recovery's own steps took 0.5 to 1.4 s at 10 million accounts, and 0.8 s in the one run read at 100 million. No step stands out: the restore took 0.02 to 0.42 s, the mint 0.03 to 0.47, and the opening 0.14 to 0.44.
Losing two regions is slower than losing all, probably since the survivors are then 30 ms apart. A Python bank was the last in every run, by 0.04 to 1.3 s.

One run is left out. Its benchmark began late, so that all its times were cut off at the command's start. Its longest silence was 2.0 s, and its audit passed.

## Empty machines

| seconds | 66ea9630, before [staging](../decisions/staging.md), one run | with it |
| --- | --- | --- |
| the dry run | 0.4 | 71, 101, 32 |
| the command's restore | 82 | 12, 15, 0.7 |
| from its end to the last bank | 11 | 21, 23, 16 |
| from the last approval | 96 | 36, 47, 17 |
| from the first command | 96 | 107, 148, 50 |

The third run evidently had nothing to copy after the approval. None of this was profiled. What the logs suggest, in the order in which to mend it:

1. **The snapshot takes 62 s, and a plain fetch 17.** It has 12,000 pieces, and the restore counts 24,500 reads. A peer gets 12 readers, and 24,500 round trips of 30 ms among 12 make 61 s. So distance is the limit, not bytes.
2. **The archive's snapshot is minutes old under load,** so the keepers' is chosen, and must be copied to the disk behind the fence. The archive's, with a rotation of slices, would need no copy.
3. **The filters are fetched after the opening,** while the same machines verify 200 GB of history and the banks resend. Until the runs of ids are on the disk, payments are slow too.

## What else the runs showed

| seen | how often | what is known |
| --- | --- | --- |
| A needless unattended recovery began 1.3 s after operators had reopened the service. It left the slowest machine as a spare | once | The keepers heard no leader. Why it was silent is not known |
| Replicas that return after an unattended recovery verify the whole archive again, and `kedge apply` waits for that | every time at 205 GB | They vote meanwhile. A third was done after 2.5 minutes |
| A returned replica raised the alarm for a repaired segment in the archive | once | The segment was under a minute old, and nobody had touched the bucket. Probably it had not been uploaded yet |
| The last of 500 mirrors is current after 14 to 19 s, and half after about 8 | all six runs | One had the new identity's blocks 10 s before it said so. Release 0.3.0 took 3 s from the opening, with a machine for each mirror and shorter distances |
| After `--import`, empty keepers and spares replayed the whole archive, copied it past their budget, and filled their disks | the one time it was tried | The archive had no snapshot yet, and the closed replicas gave none. We copied the history's snapshots to them |
| New keepers took 40 minutes to verify 205 GB, and replicas under 12 | once | They counted meanwhile |
