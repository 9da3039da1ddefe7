# A replica showed a payment that was never made, after images had used a term again

**Found by** a model, testing keepers. Five replicas had a payment that no keeper got. Four were put back from images, reopened in the same term, and acknowledged another
payment in its place. The fifth then showed the first as settled, and the second as unknown. Spares did the same.

**Cause.** Raft compares logs by term and index. The follower took the leader's commit point for its own entry with that id.

**Fix.** An append carries the leader's roots at the entry before it and at its commit point. A follower gives Raft a commit point only where its own log has the same root.
If it has other entries under the leader's ids, it refuses the append and drops them, under the guard that keeps committed transactions. If Raft has already committed an entry
that must go, the node raises an alarm and starts again from its last sealed segment. A read waits for the leader's seqno as well as its index.

| tried first | why it was not enough |
| --- | --- |
| Only the root at the entry before the append | A heartbeat that matched an earlier entry had Raft commit all that it held from that term. |
| Roots only until a follower has matched, and a commit point as far as the append reaches | Found by reading: an append that begins beyond the follower's log proves nothing, and a clone can write between two appends. |
| Leaving entries with other ids to Raft | Spares had applied entries without transactions, which the images lacked. Raft never compares what it has committed, and a debug build failed an assertion there. |

Taking the term from the keepers was not tried. It would not tell clones apart that run at once.

Two stories in `stories/branches.rs` failed beside the first attempts. They fail without any fix too, at one seed in forty: the archive had got changes that the story means to hide.
The story now removes those uploads.

**Cost.** About 75 bytes in every append, and so on a payment's path. They follow the entries, so the encoder may copy those once more. That was not measured.

**Limits.** A leader of 0.4.0 sends no roots, but its service has no keepers. Roots cover only transactions, so entries without any are compared only if an append carries them.

**Test.** `field/keepers/test_reused_terms.py`.
