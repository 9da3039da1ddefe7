# The keepers' rules, and their model

## The problem

The first draft of keepers lost acknowledged payments to one rolled-back keeper. A throwaway model, with
rules of its own, found that and five more faults. The product needed the mended rules as functions that
real nodes can call, and a model that calls those same functions.

Real nodes know less than that model did. They cannot see where two logs part. They can only ask whether
a log has some root at some seqno.

## One rule for conflicts

The draft said that an entry may have been released if its holders, the silent keepers and one restarted
keeper make a majority, and that the chosen log must hold all such entries. That needs the parting points:
logs `ab`, `ac` and `ad` share an entry that is nobody's end.

| option | needs | verdict |
| --- | --- | --- |
| Judge every entry | a binary search between each pair of logs, done again by every keeper that checks the choice | not built |
| Judge only the reported ends | one comparison for each pair | unsafe: it misses `a` above |
| Count a keeper as silent unless the log holds its end | one comparison for each pair | chosen |

The last takes all dissenters for one branch, so it can ask for an attestation where the first would not:
when a bare majority holds a log, one of them has restarted, and the rest are on different branches. In
return, the choice is just the test of "enough" that disks already use, on a smaller set. Release, reads and
waking treat a conflict the same way.

A start number is a `Ballot`. A rolled-back keeper may repeat a round, and a greeting may be sent twice, so
it needs the same random part to tell its own start from a forgotten one.

## How the model is built

Its state holds the product's `Standing`, `Waking` and `Answer` themselves, and the hash ignores the order
of keepers that never restarted. A compact state would be faster, but converting it would be a second copy
of the rules. A whole log is one number, which is also its root.

That gives about 25,000 states for each second of processor time, on a busy machine. The usual searches
had 1.8 million states and took 70 s of it. The deeper ones had 14.7 million and took 597 s.

| deeper search | keepers | million states |
| --- | --- | --- |
| a slow rival, a successor that pays, its recovery, a rollback | 3 | 2.6 |
| a replacement, a recovery, a rollback of any keeper | 3 + 1 | 6.6 |
| a clone's branch, a recovery, a rollback | 5 | 1.2 |
| rival recoveries, a rollback | 5 | 0.5 |
| two disasters, a rollback | 5 | 3.8 |

At first a keeper could set a branch aside any number of times. Each time is a new start, so that search
never ended. It has a budget now.

## What was found

| by | fault | mend |
| --- | --- | --- |
| reading, then the model | "A keeper that records a successor counts at once" lets a rolled-back one count without waking. Two successors in 14 steps. | Only an attested start skips waking. |
| the model | A waking keeper copied a record, but could not fetch its log. If the recorder is then destroyed, every later run must finish a successor that nobody can restore. 7 steps. | A record is copied only with its log, and a keeper with a record sets nothing aside. |
| the model | An attested keeper recorded a successor, was rolled back, and woke under a lower start, since nobody had stored the first. Its forgotten record still counted. Two successors in 14 steps. | A keeper records nothing if, since its own report, a reporter has greeted it under a lower start than it reported. |
| the simulation | A keeper that had set a branch aside almost never counted again. It waited for a checkpoint about which its log was never asked. | It asks. |
| the simulation | A keeper that joined later had no earlier history. With the replicas destroyed, payments with text ids were refused for ever. | Keepers fetch history as replicas do, before they are listed. |
| the simulation | Keepers that were down during an attested recovery never followed it. Two that missed any recovery could keep asking only each other. | A keeper follows whatever a majority of keepers signed, and asks all who have gone on. |
| the simulation | The model's own mend went too far. A keeper that lacked a record's log did not fetch it, so it never woke, and a rerun needed an attestation. The model checks that goals can be reached, not that they always are. | It fetches that log, and then takes the record. |

## Limits that the work made plain

**"One at a time" spans a recovery.** Keepers 1 to 3 hold a payment. Keeper 1 is rolled back, reports to a
recovery, and wakes. Keeper 2 is then rolled back and reports. With 4 and 5 that makes four reports without
the payment, though no two keepers were ever behind at once. To the run this looks just like two plain
restarts, after which four keepers must be enough. The model allows a second rollback only once no run
still goes by the first one's report.

**A branch is as bad as an absence, until it is set aside.** If clones have put one on two keepers of five, and a
third restarts within that second, nobody can wake or give way. An attested recovery reopens. This was argued, not searched.

## A counterexample that only some runs found

One search broke "no majority counts without all that was released" in one run of three. A keeper set a branch aside, confirmed a payment, and was rolled back.
Both of those starts got the same number, since the model gave 0 as the random part to the keeper's first process and to its last. The program draws 64 bits for each.
The model now draws no 0.

It showed only sometimes because the search treats all keepers as alike, while only some may restart or be rolled back. Which of two such states is followed depends on
the threads, so a search can miss a schedule. That is not mended.
