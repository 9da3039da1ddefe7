# A replica showed a payment that was never made, after images had used a term again

**Found by** a model, testing keepers. Five replicas had a payment that no keeper got. Four were put back from images, reopened in the same term, and acknowledged another
payment in its place. The fifth then showed the first as settled, and the second as unknown. Spares did the same.

**Cause.** Raft compares logs by term and index. The follower took the leader's commit point for its own entry with that id.

**It is open.** These were tried, in this order.

| attempt | result |
| --- | --- |
| An append carries the leader's root at the entry before it. A follower with another tree there, or other transactions under an id in the append, drops its own. | The false payment still showed. A heartbeat that matched an earlier entry had Raft commit all that it held from that term. |
| The commit point has its root too. A follower that cannot compare that commits only as far as the append reaches. | The replica and the spares gave the right answers, and healed. Under load, spares once failed an assertion of Raft's: the leader had another id where they had applied an entry without transactions. Two stories in `stories/branches.rs` failed, for a cause that is not known. |

The second is the way on. It must also restart a follower whose applied entries have other ids than the leader's. Taking the term from the keepers would not tell clones apart that run at once.

**Test.** `field/keepers/test_reused_terms.py`, which is expected to fail.
