# Dividing a full replay among the replicas

## The problem

Each of seven replicas read and executed the whole ledger: over nine minutes for 200 GB.

## Options

| option | why or why not |
| --- | --- |
| Each range gives, for every account, its net change and the starting balances for which its claims hold | Needs no starting state, so it divides even when all derived data is damaged. But it is a second path through the rules, with terms, limits and channels as hints. Not built. |
| Start each range from slices | Format 1 has none, and that is most of a real ledger. Not built. |
| Reach each range by deltas, and compare digests where ranges meet | Chosen. It is the restore's own two steps in turn. Each replica reads all deltas, about 2% of the ledger. |

The ranges are compared by the digests that the workers computed, not by evidence. So a cut needs no evidence, and workers need not agree on which copies are good.

There is no coordinator, which would be one more thing to die. Each replica shows its claim and all results that it knows of, and polls the others. Two that take the
same range find out while they apply the deltas that lead to it. A state only moves forwards, so a worker that must go back starts from genesis.

## Measured

9.7 GB with 10 million accounts, all replicas on one machine whose load was 200 to 490, one run each. The times say little.

| replicas | each read | time |
| --- | --- | --- |
| 1 | 8.7 GB | 28.1 s |
| 3 | 3.2 to 3.5 GB | 17.9 s |
| 7 | 1.5 to 1.9 GB | 14.6 s |

A seventh would be 1.2 GB. The rest is deltas, in which opening the accounts weighs much in so short a ledger.

## Neighbouring ranges failed on a real archive

At first each replica took the next free range. On separate machines, 204 GB was only 33% done after 190 s, which is no faster than undivided. The replicas
used 0.4 to 2.1 cores each. Neighbouring segments lay on the same three or four of the store's twelve machines, which gave about 550 MB/s in all. And reading stopped at the end of
each range, so only two or three replicas were reading at a time. The figures above are of that version.

Now the replicas start a seventh of the ledger apart, and read ahead across ranges. On the same machines the first payment then came after 206 s (one run),
against 546 to 593 s undivided in 0.1.0. That is under three times as quick, from seven times the readers: together they drew about 1.1 GB/s from the store.
Whether the store or the replicas set that rate was not measured.

## The audit

An audit seals each segment again, which is serial, so it gives ranges to threads in the same way. On the same 9.7 GB, at a load of 135 to 220, one run each: 45.3 s and 2.2 GB
before, 21.5 s and 6.7 GB after, with the same processor time. `rehearse --full-replay` took 12.1 s.

## Tallies, and one divider

With every delta damaged, the last replica executed the whole ledger to reach its range. The design's bounds on each account's
starting balance would need no second read, but are a second path through the rules. A *tally* has no rules: it adds up what the leaves
claim, and the state that it gives is only a hint, as a delta's is. Executing each range from that hint, and comparing digests,
stays the one check. It reads the ledger twice between the replicas.

Tallies are by id, so their size follows the accounts touched. With 16 ranges each they would have come to gigabytes, so there is then one range each.

On 20 GB with seven replicas on one machine it took 33 to 35 s, against 8.4 to 9.4 with deltas and 23.5 for one replica alone:
four times, and not the two that we wanted. We blamed opening the tallies' 10 million accounts one by one. Opening them in bulk gave 31 to 32 s,
so the cost lies elsewhere, and has not been profiled. Every replica looks up every tally's ids, which does not grow with the ledger.

The audit's threads now use the replicas' divider. Each applies deltas itself, where one thread ran ahead for all: 26 GB read in place
of 23, and 8.8 GB of memory in place of 7.3. It also hashed every leaf twice, and now once. Together, 14.6 s became 13.0.

## Jumping by slices, and tallies in cache

With a replica killed the replay took 1.9 times the healthy figure, and 1.55 with one slowed. A survivor that had passed the free ranges went back to
genesis and opened 10 million accounts from deltas again. And every worker read every delta, which at 200 GB is 4 GB beside a share of 29.

A worker now goes to a range as a restore does, by the rotation of slices before it, and keeps its terms when it goes back. It does so only if the way is longer than
twice its accounts, since it must then index them again. We had dismissed slices because format 1 has none, but deltas remain for that. Keeping
a copy of the state at each range was the other option: 80 MB each, and no help with the first or the last stretch. On 20 GB, one run each: 8.7 s healthy, 10.1 killed and 10.5 slowed.

The damaged case was profiled at last. 37% of it was waiting for memory: boxed ids in sixteen large tables, and lookups made one at a time.
Moves are now appended to 1,024 lanes, each added up in cache whenever it has doubled, and ids are looked up in groups. That gave 25.9 s, from 32.
The log then showed the first worker idle for 7 s, and only afterwards applying six tallies. It now goes on at once, and tallies are fetched ahead. The price is
a start from genesis if it must take over a range after all.

## Dividing `rehearse` did not pay

On 20 GB and 32 cores, one run each, where a plain read took 4.3 s:

| threads to execute, and to hash | workers | seconds | processor time |
| --- | --- | --- | --- |
| 16, 12 | 1 | 7.65 | 114 |
| 32, 16 | 1 | 10.5 | 143 |
| 16, 16 | 2 | 7.1 | 122 |
| 24, 16 | 3 | 6.8 | 135 |
| 32, 24 | 5 | 7.1 | 151 |

Three workers gain a ninth for three copies of the state, and were not kept. The target of 5.2 s needs 22 cores busy from start to end. The profile is flat
but for SHA-256, at 22%, which a full replay cannot skip.

## At 40 GB

[The figures](../measurements/earlier-figures-replay.md) for a slow replica held, and the damaged case came to 2.3 times. A kill cost 1.9 times in both runs, which is
about a second whole replay. An import is tried again once the killed replica has been restarted. By reading, each new worker then shows an empty status
before it has heard the others, so all that was done is forgotten unless one of them is late, as one was at 20 GB. Keeping the earlier ranges when publishing is
the likely mend. On 12 GB the fault did not show with or without it, so this is not confirmed.

The third round of divided runs failed in both releases just after the restore, cause not seen. We suspect a full disk, since the refill's runs had timed out and left their files.
