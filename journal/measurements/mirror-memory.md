# How much memory a mirror touches

## The problem

A storm should take 1.5 times size ÷ bandwidth at the p99, about 6.3 s, and took 18.7 s with 152 machines.
On a mirror's one core, 3.2 of 5.4 s went to the kernel clearing new pages, at about 3 ms a megabyte.
Unpacking, hashing, indexing and executing together took under 2 s. Catching up with the feed, which we had
meant to replace by deltas, was about 0.3 s of that.

An allocator that counted live bytes showed 665 MB in use when the process held 968. So a third of the
dearest cost bought nothing:

- The allocator leaves gaps around buffers of a piece's size, and huge pages make the gaps real.
- The index's build sorted all 10 million entries (90 MB) before it filled tables of 160 MB.

## Options

| tried | result |
| --- | --- |
| Build the index in rounds of a million accounts a thread, with tables two thirds full and not half (5b5aa7f, kept) | By its sizes, 130 MB in place of 250. The build takes the same 50 to 60 ns an account. Executing a payment on one core went from 503 to 645 ns to 510 to 644 |
| Copy pieces of accounts end to end into blocks of 30 MB (d3695d4) | 65 MB less, and no measurable time |
| No huge pages on mirrors (df06911, kept) | 130 MB less, in one line. It costs about 2% of a core once open |
| The C library's allocator | 170 MB less, and as fast as no huge pages. Not kept: the allocator is the whole program's, and replicas were tuned on this one |
| Version 2 of the allocator | 140 MB more |
| Free every packed copy when the fetch ends | 20 MB less, and it must pack again for slower neighbours |
| Write nothing to disk while fetching | About half a second. A killed mirror would lose its progress |
| Gather the feed for 50 ms, not 4 | No less processor time, and a lag of 49 ms in place of 14 |

Whole storms of one variant after another were useless: the same code took 7.3 s at the median and then
9.3 s, as the hosts' other tenants came and went. So we gave the 14 machines different variants in one
storm, and rotated them over eight storms. The means of 28 starts each:

| | open after | system time | user time | memory |
| --- | --- | --- | --- | --- |
| the smaller index alone | 9.67 s | 4.26 s | 2.69 s | 996 MiB |
| with large blocks, and packed copies freed | 9.65 s | 4.07 s | 2.78 s | 915 MiB |
| the same, with no huge pages | 8.99 s | 3.55 s | 3.13 s | 874 MiB |
| the C library's allocator | 8.89 s | 3.08 s | 3.17 s | 846 MiB |

Times in the last three columns run until the mirror was killed, 17 s after its start. Without huge pages
the gaps are never touched, so the blocks had nothing left to do, and we removed them.

An earlier test of no huge pages had shown no gain. Its fetches were limited by the replicas' budget.

## Together

The index, no huge pages, and [the gateways' changes](../decisions/mirror-swarm.md), against commit 06cb14b. The two
alternated on 14 machines, and the replicas ran the newer code in both.

| | before | after |
| --- | --- | --- |
| median and slowest | 9.9, 11.0 s†; 9.1, 12.8 s; 10.6, 11.6 s | 5.8, 6.9 s†; 8.3, 9.3 s; 8.6, 9.2 s |
| system time, mean | 4.0 s | 2.8 s |
| memory, mean | 988 MiB | 789 MiB |

† By the mirrors' logs. The benchmark missed the start of these two storms, so no payments flowed and no state was
checked. The first also waited 2.6 s for replicas that had just restarted.

Replicas use the same index. In four alternate runs, reopening 7 replicas with 10 million accounts from the
oldest snapshot took 1.12 to 1.99 s before and 1.07 to 1.28 s after. The p99 of 30,000 single payments a
second was 6.0 to 6.7 ms before, and 6.1 to 8.4 after. [The peak](earlier-figures-peak.md) first looked
halved: 0.47 to 0.53 million a second, against 0.50, 0.55, 1.11 and 1.18. But both commits have a slow mode on that
machine's disk, as does the commit that the peak was first measured on. With the ledgers in memory, it was 1.08 to 1.42 million
before, and 1.29 to 1.51 after.

## Dropped on paper

The aim is still missed, at 2.1 to 3.2 times. What remains is the state itself and its index, 610 MB.

- **A fingerprint in place of each account's id** would save about 290 MB, or 0.9 s. Making the fingerprints, and
  unpacking again for the index, would cost about half of that. The books would have two forms of an account.
- **A packed form that can be searched as it travels** would save more memory, but is half as large again on the wire,
  where every byte costs the same core.
- **Sending mirrors the new balances in place of blocks** needs no index to follow the ledger, and perhaps 250 MB in all. It
  is the only design that we think could meet the aim. But mirrors would no longer execute anything, so one replica with a
  corrupted balance would pass it to its whole subtree until the next snapshot. We would rather start slower.
