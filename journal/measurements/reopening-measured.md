# Reopening on separate machines, step by step

The designs are in [state-slices](../decisions/state-slices.md), [reopening-by-slices](../decisions/reopening-by-slices.md) and
[recovery-protocol](../decisions/recovery-protocol.md). This is the series of measurements that steered them, on the machines of
[the current figures](earlier-figures-reopen.md). Each line is one to three runs, and processors on those hosts
vary by up to a factor of 2.

## 204 GB from the oldest snapshot

| code | first payment | restore step | what had changed |
| --- | --- | --- | --- |
| 0.1.0 | 32 to 40 s, on another such set of machines | | Every summary and delta was read: 3.3 GB on each replica. |
| `aaf96fd` | 10.0 s | 8.8 s | Slices: 496 MB. |
| `f9a9143` | 6.6 to 7.4 s | 5.9 to 6.3 s | Each byte of the archive is read once and relayed; fewer round trips; the tail's copy left the path. |
| the same, allocator never purges | 6.4 s | 5.5 s | An environment variable, as a probe. |
| the same, and no huge pages | 5.35 s | 4.2 s | Peak memory fell from 2.4 to 1.3 GB. |
| `1e4e1ad` | not recorded | 4.7 s | Allocation on few threads, with huge pages. |
| the same, no huge pages and no purging | 4.9 s | 4.1 s | 0.94 GB. |
| `eb67c5f` | 3.6 to 4.7 s | 2.7 to 3.9 s | No huge pages in a node. |

**The first wrong guess** was that 500 MB at the link's speed would make 2 s. One replica alone took 3.5 s cold, and
seven took 9 to 10 s. Counting bytes on each of the store's machines showed why. One of twelve sent 1,650 MB while the others
sent 225 to 500: accounts are opened early, their terms are stored once, and early segments lay together.

**The second** was that ranged reads made the store fetch whole chunks. The same counters showed no such amplification.

**The third** was that, with the store relieved, the network was next. A profile of a replica had 38% of all samples,
half of its busy time, in the kernel clearing new pages. These virtual machines give free memory back to their host, so
each new page is a fault there too. Huge pages, which had been turned on to speed restores, doubled what was touched once a
restore had 180 threads. The probe by environment variable took 30 s a run, and settled it before any code was changed.

Touching memory ahead of time, while a replica waits on hold, would hide the rest. It was not built: it needs a guess at
the size, and it moves the cost out of the measurement more than out of the disaster.

One series was spoilt by the store. Some of its machines had filled up, and its master spun at 165% of a core, trying
to place uploads. The 10.0 s above was measured during that; the figures of 3.5 s and 9 to 10 s came after a restart.

## The other cases

| case | earlier | what changed | later |
| --- | --- | --- | --- |
| 70,000 segments, oldest | 4.3 s, while the store took an upload | 7 × 1,000 small reads became shared ones | 0.7 to 0.9 s |
| 204 GB imported from the newest snapshot | 4.8 s, with 949 MB read | the snapshot is not copied first; no huge pages | 2.7 s, one run |
| three sites, newest | 2.3 s | no huge pages | 1.30, 1.38, 1.40 s at `150e0fe` |
| the same, at `21c5d9e` | | banks follow by themselves | 1.78, 1.90, 2.05 s |
| seven empty machines | a full replay | the archive's snapshot went up one piece at a time, and was not there a minute later | 3.1 to 6.9 s |

The two series for three sites differ in the restore step (0.9 against 1.2 to 1.3 s) and in the look, and not after the
opening. So following does not explain it, and the cause was not found. The later, worse series is the one reported.

With empty machines the log is found in the archive twice, before and after the fence, at up to 1.4 s each. Keeping the
first result unless the archive has moved is the next thing to try.

## 0.1.0, for comparison

As measured before this work, on 10 million accounts, with the worst of three runs.

| where | oldest snapshot | newest | full replay |
| --- | --- | --- | --- |
| 40 GB, seven replicas on one 32-core machine | 2.46 s | 1.31 s | |
| the same, `rehearse` | 0.64 s (0.71 at `baf3181`) | 0.47 s | 13.2 s, 1.5 times a plain read (35.0 at `baf3181`) |
| 2 GB and a million accounts, seven replicas on one machine | 0.71 s (0.87 at `baf3181`) | 0.52 s (0.71) | |
| 200 GB on separate machines, at `f68bc49`, with the archive's cache warm | 16.4 s | 2.9 s | 546 s, 574 s, and one stopped at 593 s |

That projected to 4 minutes for 3 TB from the oldest snapshot, and to 2.2 to 2.8 hours for a full replay.
