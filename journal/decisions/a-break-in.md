# What keepers must check to survive a break-in

**Problem.** An intruder with root on every replica and spare can write any payment, and a recovery keeps it. The aim is that operators can always recover
through the keepers; that nothing then stands which its author did not sign, and nothing twice; and that all which was acknowledged before the break-in is there.
The plan for that had one review on paper. Before any format is fixed, three models tried it: `crates/rules/tests/keepers_model/break_in`. They call the
product's fences, majorities and choice of a log. [Some of the checks below](keepers-judge.md) have been built since, and [two of them otherwise](witnesses-and-acceptances.md).

## The plan was wrong or silent in four places

**1. A rival block on the keepers that lag can undo the last acknowledged payment.** Three keepers hold x, which was acknowledged before the break-in.
The intruder gives the two that lag a valid rival, y. Two holders of x are down, so the recovery hears x, y, y. That is also what it would hear if y had been released and x were the rival.
So the possible loss begins before the break-in, as far back as the laggards were.

| option | result |
| --- | --- |
| Believe the leader's word of a release | The intruder signs the same for y. |
| A second round before each acknowledgement | Closes it, and adds a round trip and a sync to every payment. Not modelled. |
| **Keepers sign their answers, and the leader hands a majority of them on with its next message.** A recovery cuts any log that contradicts such a proof | Holds in the model for every block whose proof had reached its holders. It adds no round trip. |

So the guarantee must be narrowed: with keepers down, it leaves out what was acknowledged in the last round trip before the break-in. A bank that was told of
x halts at such a loss, and its checkpoint shows which branch to take. If all five keepers answer, x has its majority and needs no proof.

**2. One keeper that cannot look ids up is enough for a double payment.** The plan let such a keeper go on, and wanted three that can. But the intruder
gives a bank's signed resend to that one keeper only. Nothing is released, yet its log is the furthest, the others are its witnesses, and the recovery takes it.
A keeper that copies from it takes the resend for judged, too. So such a keeper must mark from where its ids are unchecked, the mark must travel with each copy, and whoever can look ids up
judges that part. **The rule that ends a log before a false block must therefore stay.** With that, two of five may be unable. Three break it, as the plan said.

**3. An expiry does not stop a replay.** The intruder holds the ledger's time back, books a fresh order at that old time, and then moves the time on until
the id is forgotten. The order has not yet expired, and pays again. Keepers must also refuse a block that is dated well before one of its orders was signed. A bank may then
send an id again for the memory of ids, less an order's life and that allowance. The check on leaps of time is not needed for this promise, only for payments to go on.

**4. Numbers do not keep changes in order.** An order with no id, such as a change of a limit, must not stand after a later one.

| an order names | result |
| --- | --- |
| its author's own rising number | He holds one operator's order back, and books it after another's. |
| the version that it changes, as today's preconditions do | He tells an author a version that is yet to come, and books that order when it has. |
| the time of signing | It rests on the authors' clocks. Not modelled. |
| **the hash of the last order for the same thing** | Holds. He cannot name a salted order that nobody has made yet. |

## What the review had found, and the models confirm

| check | without it |
| --- | --- |
| A keeper answers only after its verdict, and judges again after a crash | A forged block is on one keeper, whose log is then the furthest. |
| An empty keeper copies only from keepers | The same, with the true log plus one forged block. |
| A keeper stores and signs a successor only once a majority has accepted it under that ballot | Two successors are signed within two ballots, in 15 steps. |
| (refusing a tie instead) | Operators are blocked for good. |
| Signatures name their ballot, as they do today | Two successors within four ballots, even with the round of acceptances. |

The round of acceptances costs an unattended recovery one round trip, and one sync at the keepers. Naming the successor in the fence instead would save both, but its link depends on the
reports, so it is not known by then.

## The searches

| model | bounds | states |
| --- | --- | --- |
| lying leader | 3 keepers, 1 unable to look ids up, 1 emptied, 2 blocks more | 87,730 |
| | 5 keepers, 2 unable, 1 emptied, 1 block more (ignored by default; CI runs it with none emptied) | 1,658,207 |
| lying runner | 3 keepers and 4 ballots; 5 and 3 | 5,676; 35,679 |
| orders | 8 ticks; 3 changes by 2 authors | 1,662; 221 |

**Not modelled:** keepers that are rolled back or lie, waking beside rival blocks, the service's own leaves, atomic groups, withdrawals, and a stolen operator's key.
Where the product's choice finds rival branches, the model lets the recovery take any of them.
