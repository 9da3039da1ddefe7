# Simulating whole replicas

## The problem

The model checks the protocol's decisions, and the black-box checker runs real processes. Between
them lies the code that carries the decisions out: what is written in which order, what a task does
when another overtakes it, what a disk holds after a crash in mid-step. The model does not contain
it, and the checker meets a millisecond-wide window too rarely and cannot repeat it.

## The design

**One Tokio runtime for each process**, all on one thread, each run for 2 ms of its paused clock in
turn. A kill is then dropping the runtime, which ends every task that the replica or the Raft
library spawned, wherever it stands. With one shared runtime, each of those tasks would have had to
be found and aborted. A pause, a fast clock and a clock that jumps come free.

**turmoil** works the same way, and was not tried. The product already reaches the network through
one trait with authenticated streams, so what turmoil adds, fake TCP sockets, would have been an extra
layer. The stand-in network is 320 lines.

**Blocking work waits a random time** before it runs, as a task of its own. Run in place, a sync
takes no time, so a majority never commits what the leader has not yet written. One of the bugs
below needs exactly that.

## Getting a seed to replay

| source of chance | remedy |
| --- | --- |
| election timeouts | The Raft library's seeded runtime, used in production too, with the replica's random start number. |
| minted keys, which order file names | They come from the vault, which the simulation replaces. |
| a one-second cache on the system's clock | It uses Tokio's clock. |
| Tokio's `watch` wakes its waiters in a random order | `Builder::rng_seed`, which needs `--cfg tokio_unstable` for the whole workspace. |
| a dropped runtime drops its tasks in an order that depends on global task ids | Each connection has its own generator, so the order in which they close draws nothing from a shared one. |

The last was not foreseen. With all the others in place, 12 of 16 seeds still gave two different
runs, and the first failing seed passed when replayed. That is why replay is itself a test.

## What it found

None lost an acknowledged payment. Each stopped the service or a recovery that should have gone on.

| bug | seen in | fix |
| --- | --- | --- |
| Replicas with the same log had sealed different amounts of it, so they disagreed on the evidence due in the opening block, and the recovery refused for good. | 3 of the first 40 seeds | A replica checks the evidence for the cuts that it computed, and accepts earlier ones. |
| A majority restarted while the leader and one follower ran on. The follower had the best log, but still heard heartbeats, so it never called the roll. | 1 of 300 | A follower asks its leader every 2 s whether it has a majority. |
| `stale_identity` named an *ancestor*, because an emptied disk held only that one's segments; or it named a crashed recovery's branch whose file was damaged. One disk then blocked every recovery. | 4 of 300 | Only a later identity that is seen to have opened makes an anchor stale. Damage puts just that disk in doubt. |
| A lagging replica stopped counting while it swapped its log for a peer's. A power loss in that moment left a sound disk that did not count, and the restart needed the operator. | 1 of about 1,000 | The swap is atomic. |
| A replica that had missed two recoveries lacked the segment with one link, and took the short chain for a foreign one. | 1 of about 1,000 | It asks its peers, and says that history is missing. |
| The best log's replica was the only one to have sealed a segment, and that copy was damaged. The others held its entries in open files, where nothing looked, so every recovery refused. | 1 of about 9,000 | The chosen log is extended backwards with another replica's open segments. |
| A recovery that a rival had fenced just before it opened waited two minutes for a replica that had missed it. | 1 of about 1,000 | It stops at the first fenced replica. |
| A recovery said that a bank's receipt was not in the ledger. It had picked a replica by the log in its memory, then read that replica's disk, which lagged or had just been rolled back. | 3 of about 11,000 | The check counts only on a log as long as the one that was picked. |

The last was first put down to the test being too strict, and the test was given an excuse for the
rolled-back case. A later seed failed with no rollback at all. The excuse is gone.

A leader with corrupted memory wrote a false block while too few followers were up to refute it, and a
disaster followed (one seed of about 5,000). Its log was the best, and no replica could execute it. Such a
block was never acknowledged, but a release that executes differently looks just the same, and there
dropping it would lose payments. The first answer was to refuse, name the replica and have the operator
set that disk aside, with the simulation's operator doing so. That left two of five disks and a loss
to accept, and a second reader found that it weakened the test. So the test was put back, and the two
cases are told apart: the block is dropped only if no other fenced disk can hold it and no signed
commit point covers it. Otherwise the recovery still refuses, and names the replica.

One failure was the test's. Five replicas recovered while one was down, and the operator then removed
another. The late one had not yet been cleared when a third restarted. Four voters need all four disks
for a roll call, so the service waited and said for whom, as it should; the test had expected it to
open by itself unless a disk was lost. Making a removal wait for such a margin would stop an operator
from replacing dead replicas, so the test now lets the operator recover in that case.

At first it did so in any seed with spare machines in which some voter had not been seen open, which
would have hidden a stuck roll call there. It now takes a recovery, a removal under that identity, and
fewer voters with counting disks than a roll call needs. That held in none of the next 3,000 seeds, which
all passed, so two stories stage the case and its opposite.

Another seed stalled. A corrupted leader's block was disputed by one follower of two, while the
other was suspect. That is too few to refute the block, and the suspect one waits for a commit that
never comes. A leader whose block stays disputed and uncommitted for 3 s now rebuilds its state.

## The long runs

Each was on the code and the faults of its hour, so a seed's number means nothing from row to row.

| faults | seeds | failed |
| --- | --- | --- |
| the first set | 10,350 | 1: the receipt refused for a lagging disk |
| with forgetful disks aimed at bare majorities and changing members | 7,600, and part of 1,600 more | 2: the lone sealed segment, and the test's own error |
| with disk budgets and corrupted memory | about 5,000 | 3: the fenced opening, the false block, and the stall |
| the same, while the write path changed, with the narrower excuse for latecomers | 11,000 over four commits | 0 |
| the same, on `18ef9dc` | 10,000 | 0 |
| the same, on `71b4b32` | 7,000 | 1: [the removal beside an empty disk](#two-seeds-at-the-end) |
| the same, for 0.3.0: 5,500 on `b15b6ff`, 3,500 on `6eed21d` and 1,000 on `77e0e51` | 10,000 | 0 |
| the first of those again, on `77e0e51` | 1,000 | 0 |

None of these failures was a lost payment or a wrong answer. A seed has on average 17 faults, one
finished recovery and 570 acknowledged payments.

## Does it catch bugs?

Bugs planted one at a time, each against the first 50 seeds:

| planted bug | seeds that failed |
| --- | --- |
| reads do not wait for a commit point | 49 |
| a snapshot is published before its pieces' folder is synced | 30 |
| a fence does not stop the old service | 26 |
| recovery ignores how long each log is | 22 |
| a restarted replica trusts its disk | 9, and the story of the rolled-back holder |
| the log is not synced | 5 |
| damage in mid-log passes for a torn end | 0; the story of damage in mid-log fails |

The zero is fair: one log that is cut short unnoticed is one rolled-back disk, which the protocol
survives. The random faults were afterwards given one that aims a forgetful disk at a bare majority;
the row for the restarted replica was measured with it, and the others without.

## Well-formed false copies

Once damage could mend its checksums, one seed in 250 lost a segment for good. A replica did not check the signatures in its own copy, since rot forges none. Before dropping that copy it found the archive's different, took its own for the true one, and overwrote the only other. Signatures are now checked before a copy goes anywhere or is preferred to another.

Reading peers' files through their handlers broke replay at first: reads come from several threads, which drew on the network's dice in no fixed order and could read the real clock.

## Two seeds at the end

Neither lost a payment. Both would have halted every bank for nothing.

**A token whose holder was unknown.** Three replicas, a planned stop and the leader's disk emptied: the recovery asked for a loss to be
accepted. We guessed that the simulated operator expected too much, and that was wrong. A disk shows who holds its token only by an entry of that
leader's term, and a leader that handed over stopped before its successor's first. So it was no rare case: with three of seven down and the
leader stopped, `--disks-intact` was refused in 60 seeds of 60, although the holder was among the four.

| option | why not, or why |
| --- | --- |
| Take the holder from the vote | A later vote may be for a candidate that never won, while the old leader goes on |
| Note the holder in `standing` | 0.2.0 refuses a field that it does not know |
| Leave no token without that entry | The leader could then never restart with three down |
| **Hand over until that entry has come** | It costs a stop about one round trip |
| **Count the disk if every voter is fenced** | For a replica that has voted again since. An image then has nobody to go on with |

A follower that stops in the moment after an election, with some voter gone for good, still costs a recorded loss.

**A removal beside an empty disk.** Four of the five voters' disks counted, but only three of the four on the next roster, so the succession
lacked a signature. Emptied replicas could already countersign, and the command asked them only in a rerun. It now always does. They need a
majority of both rosters that has kept running; without that the certificate still goes by hand.

The story of good disks that return after a recovery had once failed, with no log kept. It indexed its cases by the seed, so every seed from 6
on panicked, which may have been that failure. Mended, it passed 600 seeds.

## A second lost at an opening

On separate machines one opening in three took a second longer. A site was late for the roll call, and the new leader began by taking the spares in.
It made no block until that change was released, which needed the late site, whose nodes needed a block to be vouched for. Only the leader's second
of grace for silent sites ended the wait. A story that pauses that site for 300 ms showed it in every seed. The change is now waited for only while enough
sites answer, with no grace.

## Seeds for 0.5.0

The goal was 10,000 seeds that CI does not use. One with keepers takes about 11 s of a core, and four to six idle threads of a busy machine
finished 1,255: 673 on 14424df, 294 on 4d6888f, 288 on 20965b4. Only the last of those commits has staging and compressed entries.

| kind | seeds |
| --- | --- |
| `with_keepers_nothing` | 660 |
| `a_recovery_keeps` | 150 |
| `random_faults` | 150 |
| `recovers_by_itself` | 88 |
| `payments_flow_beside` | 72 |
| `no_id_pays` | 50 |
| `no_late_write` | 45 |
| `no_late_plan` | 40 |

One failed: 1000270 of `with_keepers_nothing`, on 20965b4.

1. Two of five keepers hold seqnos 186 and 187, which were never acknowledged.
2. Every replica is rolled back. They reopen, and give the other three keepers another branch, up to 192.
3. All keepers lose power before the two have given way.
4. To count, a keeper must hold all that three of the other four hold. To give way, it needs three that count. So none does either.

A plain recovery refuses. With `--disks-intact` the seed reopens, and passes its audit. No mend was tried: it would change the rule for
waking, which must first go through the model.

## Keepers in every seed

Every simulated service got keepers, and half of the random disasters the last resort. [The tests that went, and the new counts of seeds](tests-that-went-simulation.md), have a page of their own.
Three keepers made a seed cost 1.3 to 1.9 times as much. A profile of the random faults showed no hot spot, so the counts fell instead.

The ported stories found no new fault of the product. The random disasters found three in about 130 seeds. None lost a payment, and none lay in the last resort's choice of a history:

| seeds | what | needed |
| --- | --- | --- |
| 10, 54, 89 | [a report said that banks could not follow](../bugs/attested-recovery-said-that-banks-halt.md) | an attestation under an approved plan |
| 86 | [a keeper denied its ancestors](../bugs/a-chain-that-stayed-short.md) | a fourth recovery, from a backup, and one call refused at the wrong moment |
| 118 | [a seat refused every rerun](../bugs/a-seat-that-refused-to-open.md) | a restart within the 20 ms between an install and a record, and a command killed after publishing |

At that rate more seeds will find more. No long run has been made with keepers yet.
