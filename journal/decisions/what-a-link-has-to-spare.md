# Old history takes what a link has to spare

## The problem

After a reopen onto empty machines, each replica read eight segments at once. That filled links of 125 MB/s: the backlog grew, heartbeats were
late, and an election followed. The budget of processor time did nothing, since waiting for a link costs none.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| A fixed rate | Wrong for every link but one, and seven readers share a keeper's. |
| Pause under a backlog | A quiet service would still lose its heartbeats, and a follower cannot see a backlog. |
| The delay from a block's time to its commit | It rests on clocks, and the ledger's time stands still after a leap. |
| Probes to each peer | A new call, and it says nothing of the archive. |
| **A window for each source, by the delay of its own reads** | Chosen. It needs no call and no setting, and sees a queue at either end. |

A step of maintenance now takes on about 5 s of work, since under a small window 1 GiB would count only after minutes.

## Measured

`kedge bench regions every-machine --link 20 --history 300MB --accounts 20000 --snapshot-every 100000 --rate 3000 --round-trip 30 --any-snapshot --only-rust`.
The old and the new ran side by side, on 32 cores with a load of 250 to 600. The new program also had the faster fetch of the state and the keepers'
judging, so the gain is not this change's alone. Every run that ended passed its audit.

| after the reopen | before | after |
| --- | --- | --- |
| p50, ms | 885, 260 | 243, 270 |
| p99, ms | 5,374, 2,605 | 660, 602 |
| from the first open replica to normal latency, s | 10.7, 13.7 | 3.6, 10.9 |

A third pair was cut off after 110 s. So were six runs with 2 GB at 125 MB/s and 30,000 payments a second, after 95 s, before they gave any figure.
So the goal at that size has not been measured, nor has how much longer verifying now takes. In a simulated link of 125 to 1,250 MB/s, one or seven readers use
over 60% of what is left, and the queue stays under 40 ms. That needs a first window of 512 KiB: with 1 MiB, seven readers nearby kept a queue of 44 ms.

## Verifying once

A replica that returned through a snapshot had a gap after its note's tree, and tried to prove that tree from its own disk alone. It also dropped what
it knew of its disk, which did not count yet for the new identity. It now asks the archive and its peers, and believes a disk that counted for the last identity.

An upload of a snapshot read back every piece that the archive had. It now reads one byte of those in its own last upload, which the daily scrub covers. A new
machine still reads the others once, under the window, since a name is no copy.

## Left as it was

Reads of a node's own disk are held back only by the processor's budget and by rests. Uploads of whole segments and runs cannot be divided, and have no window.
