# The roll call is an election with one more vote

## The problem

After a power cut every replica is suspect, so nobody can vouch for anybody. The design on paper said: gather one more than a majority, and let them vote for the one with the best log, in a term above all that were seen.

## First version: one round

The candidate reads everyone's term, picks a higher one, and permits the replicas to elect it. We broke it by hand before building it. R gave X its vote for term T and was rolled back. Four suspects, R among them, and one healthy replica Z answer the roll. They elect C in T with R's new vote. X collects Y, Z and R's forgotten vote. Two leaders share term T, and a block names only its term.

## Second version: promises, then permits

The candidate first collects durable votes for T from one more than a majority. X can then reach at most three. This is what was first built.

A first draft of it granted the permit with the promise. A healthy candidate whose roll call had fallen short could then have stood again on its timer, and won with four permitted votes. So the permit is a separate message, sent only once there are enough promises.

## Third version: a promise is a restart

An independent review, confirmed by the model with five replicas in 22 steps, found that the second version still lost acknowledgements with a single rollback. A silent candidate of a *later* term holds its own vote, one other, and R's forgotten one. The roll call commits in T without its healthy member H. H then receives the late vote request, and the silent candidate wins and overwrites those entries.

The wrong guess was that a healthy replica needs no restriction because it has forgotten nothing. It can still be the last vote beside someone else's forgotten one. Now a promise makes any replica suspect, under the same lock as its votes, and voids a leader's word that was already asked for.

## Smaller findings

- "A majority say that they are suspect" deadlocks with 2 or 4 replicas, where half being suspect already blocks every commit. The rule is that the rest are no majority.
- A healthy replica that is reloading from a snapshot has no log to report. It declines to answer the roll, so that it is not counted as suspect.
- A new epoch's first election was to be a special case, standing in for the roll call. It is simply a roll call among equal logs. That costs two more round trips and a sync, and removes a second way to become leader.

## A restart with a dark site

With two of seven replicas dark, a restart paid three fixed waits: each round of the roll waited 500 ms for the silent ones, the candidate waited a second for stragglers, and every loop slept 50 ms.

Seconds from the last process listening to the first replica open, after killing all seven. The ledger had 24 payments and a few snapshots, so this is the protocol alone. The dark replicas' ports accepted connections and said nothing. All on one machine, with a load of about 100 on 32 cores; five runs each.

| | release build of 0.1.0 | test build with this change |
| --- | --- | --- |
| two dark | 2.22 to 2.77 | 0.54 to 0.57 |
| none dark, no payments | 0.09 to 0.20 | 0.22 to 0.32 |

The second row compares unlike builds, and we did not find out how much of it is that. The changes were not timed one by one.

- Each peer is asked in a loop of its own, so a silent one delays no other's answer. Waiting only for those that answered the last round was the other option, but a peer slower than a round would never have been heard.
- Dropping the wait for stragglers altogether would have been a loss: with two rolled-back disks and all seven starting together, the old wait let the good disks win. So the wait now runs from each process's start, beside its restore, and a restoring replica reports its signed commit point. The roll call waits for it only if that is beyond the best log. Half a second of the first row is this wait; a restore that takes longer hides it.
- The first measurement gave 3.1 s. A ledger too young for any snapshot asked the dark peers for theirs. A log that starts the ledger now asks nobody.
- We considered no longer presuming silent replicas healthy after some seconds, which would end the wait when two are cleared, two suspect and one silent. It would also let three rolled-back disks and two laggards call the roll while the two holders are merely cut off. So the wait stays, and the status explains it.

## Two roll calls at one opening

On separate machines a recovery took 0.9 s to open instead of 0.17. The replica that the recovery names calls the roll at once; but with all seven present, so did the one with the lowest id, from answers that were a 12 ms trip old. They voided each other's promises, and the next call waits half a second. With two replicas 12 ms from the rest, 9 of 300 simulated seeds did so. In a recovered epoch the others now give the named one that half second.
