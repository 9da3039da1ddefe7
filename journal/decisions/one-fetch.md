# One fetch, from every source at once

**Problem.** Seven empty machines took five times as long as their links need. The benchmark hid that, since its archive was a local folder. With the archive behind a link
([the table](../measurements/reopening-on-capped-links.md)), the cause showed at once: at 10 million accounts the archive sent 2,875 MB for a state of about 240. The old relay of the archive's
bytes did nothing in a dry run through keepers; by the code, the new machines did not yet admit each other. Pieces also travelled plain, and a peer got 12 reads at a time.

## Options

| option | why or why not |
| --- | --- |
| More threads that block | 256 of them had halved a fetch, but each touches megabytes of heap, and a thread that waits for a silent source cannot ask another. |
| **Reads that take no thread, chosen by a state machine** | Chosen. `Lanes` is told the time, so its tests run in virtual time. Sources that can only block get a thread for each read. |
| A window from a measured rate | Needs a filter for the rate and one for the delay. Growing while answers are prompt needs only the quickest answer, and follows the rate as well. |
| The mirrors' swarm | It needs one snapshot that all agree on, with an outline. A restore from an old snapshot reads ranges of segments. Only the packing is shared. |
| **A hash picks the machine that fetches each range** | Chosen. It needs no agreement: a machine fetches whatever it is asked for, and a dead one's share falls evenly to the rest. |
| Have the fast path report damage | It does not know whose bytes a relay sent. So it reports nothing, and whatever fails is read again from each source in turn, as before. |

## Gains

One run each, in turn, at 30 ms and 125 MB/s, with two keepers down. The changes were timed together, so only the bytes tell them apart.

| | 1 million, before | after | 10 million, before | after |
| --- | --- | --- | --- | --- |
| first command to the last machine's state, s | 6.12 | 2.70 | 27.39 | 7.43 |
| MB that a machine received (packing) | 92 | 47 | 456 | 295 |
| MB that the archive sent (relaying, and at 1 million the keepers' share) | 216 | 5 | 2,875 | 436 |
| MB that the three keepers sent, mostly seven copies of the log | 428 | 194 | 354 | 167 |
| last approval to the last opening, s | 1.60 | 1.77 | 1.76 | 2.13 |

The last row is worse. These runs fell in their identity's first segment, where the first version still asked the archive about each file behind the fence. That was mended afterwards,
but is not shown to be the cause.

**A guess that did not hold.** Relays first had the sources' patience: four times the usual read, and 300 ms at least. At 10 million only the archive had the old segments, and it sent 1.8 times the state.
We took it that relays which waited for its full link looked late, so that others asked it again. A relay now has 2 s at least, but the archive still sent 416 MB.
The cause is not found. Packets that TCP sends again count too.

## Behind the fence

A recovery used to copy whatever files the archive lacked, and to ask the archive about each segment. Keepers hold what restores their own state, so through keepers nothing is copied now,
and a replica that restarts reads them too. The last resort and imports still copy: their keepers are empty, and restore from the replicas.

A staged state whose segment has been sealed since moves on by deltas. The staged log is not verified a second time.

## Not built

- **Staging beside the survey of the history.** With a disk budget and a silent archive, a dry run's restore began 5 s late. By the code, the survey waits for the archive first.
- **A line in the status** while no replica has a snapshot yet.
- **Executing the log during the dry run.** That would save most of the run's restore step, 0.5 s, and the hashing of the balances that the log changed, which grows with the state. But a state in
  mid-segment takes no deltas, and keeping both states would cost 26 bytes more an account.
- **Indexing while pieces arrive.** Joining and indexing took 0.16 s at 10 million accounts, against 5 s for the fetch.
- **Beginning the restore from the log's first part.** The state's fetch waits for the whole open segment, 50 MB here.
