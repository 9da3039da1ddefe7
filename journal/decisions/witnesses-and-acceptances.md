# Three holes in surviving a break-in

[The models](a-break-in.md) had found the first two, and designed a mend for each. Neither was built, since each seemed to add to a path that every service takes. All are now closed with less.

## 1. A rival that he calls released

**Problem.** Keepers 3 to 5 hold x, which was acknowledged. The intruder gives 1 and 2 a rival y, and signs that y is released. Keepers 4 and 5 are down. The recovery believed the service key,
dropped x, and said that nothing was lost. A story of the simulation showed it.

| option | verdict |
| --- | --- |
| Believe no release | Deletes a state, and is safe. But a dead branch of an honest clone would always cost an accepted loss, and so would rivals on keepers that had lagged for a day |
| Keepers sign each answer, and the leader hands a majority's on | The first design. It costs each keeper a signature and three checks a block: he could overwrite a proof that is checked later. It leaves one round trip open. Not built |
| **Each keeper notes how far it has itself seen a majority hold its log** | Keepers greet each other twice a second anyway, under their own keys, and `settled` is the rule already. No message changes, and no payment waits. It leaves a round of greetings open |

A report gives that *witnessed* point as one more mark. A keeper in whose log operators must sign is *wary*: its log counts as dead only beside a witnessed point. Elsewhere the service key can forge outright,
so its word still proves a release, at once. It is the log to be dropped that decides, since he could feed keepers that have lagged since before signatures were required.
The service key's word still picks the branch that is offered with a loss, which is right after an honest clone.

A first version let only the taken log's own report prove a rival dead. The model found a needless loss, where that keeper had just copied its log and another had the point. Now any report's point counts, if the taken log has it.

The point is written to `keeper-proofs` only once it has stood still for a round, so a busy keeper writes nothing more.

**What is left, and why no rule mends it.** Before keeper 3 has heard that 4 and 5 hold x, the recovery hears y, y, x. Now let y be the true payment, on 1, 2 and 4, and x the intruder's. The same three keepers
hold the same bytes, since he signs whatever the honest leader would. So the recovery must admit a possible loss from where they part, and now does. Only a second round before each acknowledgement would close that.
The window is up to two rounds of greetings: about a second, or five while two keepers hang. A keeper that restarts under load has the point of its last lull.

## 2. Two successors under one ballot

**Problem.** A lying runner had three keepers record and sign one successor, and two a rival. The next run could not tell which was final.

| option | verdict |
| --- | --- |
| Refuse a tie | Blocks the operators while two keepers are down |
| Keepers ask each other before they record | Needs no change of the runner. But a recovery would then need the links between keepers, which it does not today |
| Acceptances on disk | A sync more in each run, and an emptied keeper forgets them all the same |
| Acceptances for operators too | One path, but a round trip more in every recovery, and he could spoil their first attempt |
| **A node's run collects signed acceptances, which keepers hold in memory** | One round trip, and no disk. The fence is durable already, so a process accepts nothing under the fence that it starts or wakes with. The runner then begins again |

As many must accept as must record, by the same function, so no run needs more keepers than before. It applies once the opening is in format 5, which no keeper of 0.5.0 reads. So an upgrade with keepers last is as it was.

**The first design was incomplete.** He copies the operators' ballot, and has a majority accept his successor just before their fence arrives. They record theirs, and he records his on a keeper that they missed: a tie again.
So a ballot's top bit now says whose it is, and keepers accept only under a node's. The model needs 17 steps for that attack.

A keeper that is emptied or rolled back between two acceptances is argued, not searched. It counts only after waking among a majority of the others, one of which accepted the first successor. That one either shows the
fence, which the waking uses up, or accepts later and shows the new start, which voids the first acceptance.

## 3. False digests in his opening

A keeper took an opening's digests for any cut before its own open segments unchecked, since the minter may have sealed less. By reading, a false one would stop every later audit, and every replay from an earlier snapshot.

| option | verdict |
| --- | --- |
| Refuse what the keeper has not worked out | Stops a sound run whenever a keeper has sealed further than the minter |
| Keepers sign them first, as outside an opening | Another round, which the same keepers could not answer |
| **A node's opening records only the cut at the parent's end,** where operators must sign | Each keeper computes that one. An earlier cut whose digests were on their way gets no snapshot, as was already so when the minter had sealed it |

## Checked by

| model | bounds | states |
| --- | --- | --- |
| lying leader, with the product's `choose_by_hand` | a break-in before any greeting; 3 keepers, and 5 | 5,084; 43,941 |
| | a break-in after one; 3 keepers, 5, and 5 with one emptied (ignored by default) | 96,174; 199,131; 1,566,894 |
| lying runner, with the product's `Accepting` and restarts | 3 keepers and 4 ballots; 5 and 2; 5 and 3 (ignored by default) | 53,710; 92,804; 1,070,668 |
| | 3 keepers and 3 ballots, any of them the operators' | 51,538 |

Each fails with any one of its rules left out. Two stories in `false_leader/orders.rs` have real keepers beside rivals, and `doctored/keepers/unattended.rs` asks keepers' processes for two successors.

**With one check undone.** A build that was not kept had a switch at each of 29 checks. Of the 21 that judge a block's orders, 19 made a test of `books/tests/books/orders` fail. The limit on an order's life has its test in `trust`.
The other is made a second time when a change is executed. All 8 in this decision made a test fail. One did so only after its story was mended: in 70 seeds it had never left a cut without digests.
