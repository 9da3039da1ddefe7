# Raft from a library, with the ledger as its log

## The problem

A block is executed and signed before it is replicated, the log must be the ledger's own files, a restarted replica must be kept from voting, and every recovery starts the group afresh. A Raft library assumes none of that.

## Options

| option | for | against |
| --- | --- | --- |
| openraft 0.10.2 | Maintained. `expect_last_log_id` puts a block exactly where it was signed for. Joint consensus, pre-vote and ReadIndex are there. | Owns its tasks and timers, and wants to own snapshots. |
| raft-rs 0.7 | A pure state machine, easy to simulate. | Last released in 2023, needs protoc, and panics when a follower's log goes backwards, which is the case that we must survive. Not built. |
| our own | Fits exactly. | Joint consensus and its corner cases written again, with nobody else's tests. Not built. |

We took openraft and left it unmodified. Everything particular to Kedge sits around it.

## What sits around it, and why

**The gate is outside Raft.** A suspect replica runs Raft from the start, with elections off, and a gate decides which messages reach it. The first plan was to start Raft only once the replica was cleared. It failed on paper: a healthy replica also takes part in a roll call, and would have had to stop and restart Raft to give its vote. With the gate, a roll call's promise is an ordinary `vote` call.

**Raft's snapshots hold nothing.** A follower that needs one is told so, stops its engine and goes through the same restore as a recovery, with its peers as shelves. Installing snapshots through the library would have been a second path from untrusted bytes to state.

**Nothing is purged.** Entries that leave memory are read back from sealed segments. The first plan was to purge at a memory bound and send everyone behind it to a restore. At 300 MB/s a 256 MB window lasts under a second, less than a restore takes, so a follower would never have got back in.

**Membership changes go through the sequencer.** With several blocks in flight, a block can be refused while its child is accepted, if another entry of the same term took the parent's index. Only a membership entry can do that. So the one task that proposes blocks also makes those, with nothing in flight. It costs two commits' pause for each change. The log also refuses a block whose seqnos do not follow on.

**A won vote is never stored as won,** so no leader resumes after a restart.

## Followers execute before they acknowledge

The cheaper design has followers execute after commit, with no undo on them. But then a leader with one flipped bit in a balance commits a wrong outcome, every follower diverges, and the ledger no longer replays. Executing first puts execution on the latency path, and makes that block uncommittable. The leader counts the followers that dispute it, and when they deny it a majority it cuts the block from its own log. Otherwise that log would be the best one in a recovery, and unrestorable.

Evidence could have been checked the same way, but an append would then wait for a digest of the whole state. Instead the leader compares digests with the followers first, and proposes only what a majority computed.

## One state, with undo

Reads must not see uncommitted blocks. Two full states would double the lookups, and reading at the tip and then waiting for its commit would tie every read to a write. The executor keeps one state and the undo records of the few blocks in flight, and a read looks through those. The keeper has a second copy without the index, fed from committed effects, so a snapshot takes no lock that a payment needs.
