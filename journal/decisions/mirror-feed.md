# The live feed

## The problem

Mirrors may apply only what is committed, and a block's signature does not show that. They must also
relay the feed while they are still fetching their own snapshot, or a storm's tree would fill one
level at a time.

## What shows a commit

| option | for | against |
| --- | --- | --- |
| Relay the leader's blocks, and apply up to the commit point in a later block's header | nothing new is signed | Every relay holds blocks that may be rolled back, and must tell its children. A read waits for the next block. A relay must hash every leaf to check a block, and `closes` is under no signature, so a liar could spoil a backlog that only execution would catch |
| A replica signs a header whose commit point is its own size | no new format | the same trouble with `closes`, and the same hashing |
| A replica signs a **dispatch**: these bytes are the committed blocks from here to there | one signature and one BLAKE3 hash check a run, with no state. The length is signed, so an absurd one is refused before it is read | one more signed format |

We built only the third. Replicas already sign receipts on demand over committed state, so it asks no
new trust of them. A replica gathers blocks for 4 ms, which holds a mirror to about 200 signature
checks a second however small the blocks are.

## The tree

A binary heap by name. Two children rather than four or eight, because a mirror that has just fetched
a snapshot owes each child the backlog since that snapshot, on the core that is also loading its
state. That is reasoning; we did not measure a wider tree. Depth costs little: see the read times in
[the storm figures](../measurements/earlier-figures-storm.md).

Mirrors keep no ledger. They pass reads of history to a replica, which has to sign receipts anyway.

## What went wrong

- **Overlapping runs.** Two replicas divide the same blocks into different runs. A mirror skipped
  known blocks only at the start of a batch, so one that changed parent while it was behind met the
  same block twice, raised an alarm and fetched its state again. In the tests on virtual time mirrors
  were never far enough behind. The first storm with churn on real machines hit it 11 times among 40
  mirrors, and the benchmark's check for alarms caught it.
- **Parents under the old identity.** After a recovery, a mirror with the new certificate was seated
  by a parent that still had the old one and so had only heartbeats to give. Rejoining took 24 s in a
  test that now takes about 4. A stream's opening now names the identity.
- **Retrying made handshakes.** A refusal sent a mirror to the next replica, over a new connection.
  In an election every replica refuses, so a fleet with reads waiting would have gone round them all
  without pause. A mirror now moves at most every two seconds on a refusal. This was found by
  reading, not measured.
- **Seats that changed hands.** A storm of 500 processes once cost the replicas 8.7 copies of the
  feed, although they have only seven seats. When mirrors start in a random order, those whose parents
  are not up yet go to the replicas; each earlier one unseated a later one, and was sent the whole
  backlog again. Now a mirror that has just started leaves the replicas alone for a moment, and unseats
  another only after it has tried every referral. With 200 mirrors started over 8 s, in alternate
  storms, the replicas seated 31, 36 and 33 before and sent 7.4, 6.7 and 6.1 feeds; afterwards they
  seated 10, 10 and 6, and sent 3.8, 4.7 and 3.3. The limit is still on streams and not on bytes.
- **The same old snapshot, again and again.** A replica that had restarted from an old snapshot
  offered it for 15 s, and the others would not go on from it. The black-box checker saw a mirror
  closed for 16 s. After falling behind, a mirror now takes only a newer snapshot.
