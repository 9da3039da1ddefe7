# A sound replica remembered a later term than the images

**Found by** a model, testing the core.

Four of five replicas were put back from images of a quiet ledger. They reopened in an earlier term than the fifth had seen, and paid. Then the fifth returned.

| how it showed | cause | fix |
| --- | --- | --- |
| Payments stopped for good, and the status blamed five healthy keepers. | The fifth answered the leader with its later vote, which named that same leader. Raft's library takes that for its own campaign, and neither leads nor makes way. | Raft is told only the term of such a vote, and so steps down. |
| After a restart of all, every replica said that committed transactions were lost, and stopped. The keepers had them all. | The fifth's blank entries of a later term outranked the payments, so it won the roll call. The alarm took no account of keepers. | With keepers it says that disks were rolled back, and that a recovery brings back all that the keepers hold. |

**What is left.** In the second case payments still stop until that recovery, which loses nothing, and starts by itself with `recover_after`.

**Tried and dropped.** We had a candidate that lacks what the keepers hold let the others pass it over. That works only if it has not yet marked a commit point of the later term, which it does within a second. The others rightly wait for a log that has every mark, so it only put the stop off by nine seconds.

**Cost.** None.

**Tests.** `field/keepers/test_later_terms.py`.

## The same without a restart

CI failed `test_a_replica_shows_only_the_payment_that_was_released` once, and left no message. Twelve starved runs passed, but either of two aimed changes fails it.

| an election on a busy machine | what follows |
| --- | --- |
| leaves the fifth replica's log in a later term than the images reach | It returns while it runs, deposes their leader, and can win. The alarm above stops payments until a recovery, which loses nothing. |
| makes the fifth replica the leader | It was cut off from the replicas but not from the keepers, so it releases the "ghost" after all, and the images rightly take no payment. |

Both are right answers to another scene. The test now cuts that replica off from the keepers too, and restarts the images until they have the same leader in the same term,
or a later term. The first scene has a test of its own, `a_ghost_of_a_later_term_may_stop_payments_but_is_never_shown`.
