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
