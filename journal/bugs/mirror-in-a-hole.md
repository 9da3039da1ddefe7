# A mirror did not follow across a hole, and did not say why

**Found by** a model, testing recoveries.

**How it showed.** A mirror was down during an approved recovery whose history had a hole around its last seqno. Started again, it said only
that it had not caught up, for ever.

**Cause.** The new replicas answered `history_unread` for its checkpoint, which it took for "later", in silence.

**Fix.** Its status and its log now say so, and ask for the certificate, with which it rejoins. It goes on asking, since the segment may
turn up. The same holds for a spare or a replica.

**Considered.** Following without the proof would let a node go on from books that the successor may lack, or give up good ones whenever the
archive is slow.

**Test.** `field/mirrors/test_mirrors_in_a_hole.py`, which failed first.
