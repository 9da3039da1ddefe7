# Mirrors as a source of a recovery, and after one

## The problems

With all seven disks lost, a recovery offered to drop 134,000 to 186,000 acknowledged payments that a running
mirror had executed. The feed had blocks only, so a mirror could not have given a log. And after a recovery 500
mirrors took 26 to 37 s to be current, a third to a half of them having lost their books.

## The feed

| option | why not, or why |
| --- | --- |
| Key the feed by entry id | Every backlog, snapshot and slot goes by seqno. All of it would change |
| A second kind of run | 0.2.0 mirrors could not relay it, and a half-upgraded fleet would need two trees on eight slots |
| **The same run, with the ids, heads and other entries in a Zstandard skippable frame** | Old mirrors hash it, relay it and skip it. The only code for old nodes is that the frame may be absent |

Entries without transactions wait for the next block. That loses the idle leader's last empty block, which is
the signed commit point. It would not have been enough anyway: a mirror can execute a block of term 2 before it
gets the block of term 4 that committed it, and a spare's entries of term 3 would then outrank it. So each run
carries a signed checkpoint. It lies under the dispatch's hash, so it costs a mirror no second verification, and it
is also what a mirror shows to banks.

## The disk

Keeping the runs as they arrive is a quarter of the bytes, but needs a second reader for recoveries and for
`kedge lost`. Ordinary open segments need none. A mirror does not seal, index or hash them again.

A sync before each run would put the disk into every read's latency. No sync would leave up to 30 s in the page
cache. So an entry is written before it is executed, which a killed process survives, and synced each second.

Past its bound a mirror drops the oldest file. Keeping the oldest would save the first four minutes of an archive's
outage, but the newest are what a lagging disk lacks and what `kedge lost` must list.

## After the recovery

| cause | change |
| --- | --- |
| The books were taken out of a shared pointer, which any read in flight held | They stay shared and belong to the process. An identity ends between two runs, under a lock |
| Books more than 16,384 transactions behind were thrown away | The margin is only where the feed begins. A mirror further back asks from its own end, and first executes what it has received |
| An introduction waited for the replica to load a snapshot, or 4 s on a machine that was not open | A mirror with books works out its position, and asks only for a certificate, of the next replica every 250 ms |
| News went down the tree, a look at a time, past dark addresses | The recovery calls every mirror; a child's request under a new identity tells its parent |

A wrong guess: a margin of 65,536. On separate machines mirrors stopped at most 1,140 transactions apart, and each
root's replica spent about half a second reading and verifying the margin before it sent anything new.

With that margin, 32 mirrors on one busy machine, 15,000 payments a second and five of seven replicas frozen, all
kept their books and were current 0.84 to 1.25 s after the opening. With 16,384, and all seven frozen, it was 0.32 to 0.90 s.

## Following

"The history lacks your checkpoint" is an unsigned refusal. Taken from whoever gave the lineage, it would let a
lying mirror make its neighbours drop their books. So only the successor's replicas are asked, by key, at the cost
of a second handshake.

A replica fences its parent on the lineage alone. Waiting for the proof would leave the worst case open: an old
identity that was revived holds more than the successor does, so the proof fails.

The first test of asking before a roll call failed because a restarted replica's directory is that of its last cut,
which listed no mirror. It now also takes addresses from its open segment.

Running the in-memory storms through the whole node showed an old fault. A starting mirror looked for a successor
each second, which warmed its paths to the replicas; a gateway then took them for fast, gave up early on the first
replica's offer, and fetched another snapshot than the fleet (3 of 80 runs of one seed). A mirror now looks only
once something has failed.

A mirror that had slept fetched the newer policy and still followed a lapsed plan. It had been killed before it
noted a roster, and the verifier ignores all pins without one. It now takes the roster that came with the policy.
