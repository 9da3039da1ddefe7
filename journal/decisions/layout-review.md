# A review of the layout

The code had just been split into new crates, and given a second format and successions. This review looked for
circles of imports, logic written twice, leftovers, dead code, words with two meanings, long files, unused
dependencies and unbounded queues. It was a model's review, by one that wrote none of the code. It searched all of
the Rust, and read closely only what the searches pointed at: it is no audit of the protocols.

## What was sound

- No crate imports upwards, consensus does not import `mirror`, and every declared dependency is used.
- `Catalogue`, `Library`, `Rack` and the custodian are gone. All three LRU caches use `lru`, and one function
  strips byte-order marks from certificates.
- No source file of the product has over 450 lines.
- Four queues are unbounded by type, and each is bounded by its producer: the log's writer by Raft's entries in
  flight, the sealer's by a semaphore of bytes, and a mirror's two by the picker's window and the pieces in memory.

## Faults

| found | how | change |
| --- | --- | --- |
| A new leader made a replaced replica a member again. | One seed of the simulation, which later commits no longer failed on. | See [peer rights](peer-rights.md#the-way-in-that-was-missed). The failure had only moved, and a story with slow disks now shows it on every seed. |
| A copy on the replica's own disk counted without its block signatures being checked. | Known. The reason given was that rot forges no signature, but a file can be replaced. | There is one check for every copy, and three branches fewer. Its cost, one signature a block in each scrub, was not measured. |
| After a fork, an accepted loss begins before the recovered log's end, and nothing tested what banks are told. | Known. | They are told rightly, whichever branch they read. The offline commands said that nothing after that seqno was kept, which was false. |
| The refusal for a lost successor offered the log's end, where after a fork only the fork's seqno is accepted. | Reading the above. | It offers the seqno that is accepted. No test has both faults at once. |

The test of the fork first assumed that the branch of the rolled-back disks is the one recovered. It failed: both
branches can have the same term, and then the longer wins.

## Changes to the layout

| found | change |
| --- | --- |
| Eight circles of imports, one of them through eight files of `node/recovery` | The shared types have files of their own, or moved to the file that needs no other. |
| Three backoffs written by hand: the client's, the supervisor's and the archive's | `backon`. Only the client's jitter differs: from a half to the whole, where it was from a quarter. |
| A majority was worked out in six places | `trust::majority`. |
| `Quorum::meets_every_commit` had no caller, and only the model called `fences_stand` | `may_elect` asks the first. The second was an alias, and is gone. |
| Two each of `Roster`, `Checkpoint`, `Succession` and `Reach` | The recover command's replicas are `Contacts`, restore has a `ProvenCut` and an `EpochPlan`, and the leader's call is `LogStart`. |
| `Survey`, `Upkeep`, `Stocked`, `Seated`, `PeerStanding`, `outlook`, `situation`, `condition`, and `patience` in the node and the mirror | Plain words. |

## What was left

- `patience` is a setting of both released clients, and `standing` and `reach` are the names of stored files.
  `lanes` in the executor and the timeline are the usual words there.
- Many short names, such as `Loss`, `Plan` and `Verdict`, recur in different modules.
- In `books`, `directory.rs` and `approvals.rs` import each other: the directory holds the policy, which judges
  changes to it. Approvals, spares and the divided replay arrived during the review, and were not read.
- `Replica` is still one object whose methods lie in many files, and `replica/clearing.rs` still polls.
- When a loss is accepted, `Fenced::is_final` also requires every fenced disk to hold the record. That decision is
  outside `rules`, so the model does not see it.
- The client and the node each have the few lines that pass a TLS signature to rustls. Neither imports the other.
- A ledger in format 1 is still listed whole in two places, since its segments have no pointers.
