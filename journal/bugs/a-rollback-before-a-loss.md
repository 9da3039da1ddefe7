# A cursor was told of a loss that began too late

Found by a model, testing the reads.

**How it showed.** Every disk was rolled back, the ledger grew again, and a recovery followed. A cursor of the first history got
`history_lost` with the recovery's last seqno as `after`. Its reader kept the payments between the rollback and there.

**Cause.** The cursor's root says that the histories differ, and not where. The recovery's word was taken for that.

**Fix.** Such a cursor gets `history_diverged`, as it did before the recovery, in two cases:

- The recovery admits no loss. It then knows nothing of this one.
- The ledger's transaction at `after` is later than the last that the cursor read. Times never decrease along one history, so
  the two had parted by then. A cursor now carries that time.

| tried on paper | why not |
| --- | --- |
| the tree's frontier in the cursor, and `after` as the longest prefix that it proves | just past a power of two that is 0, so a reader would undo everything after any ordinary loss |
| the root where the leader's term began | an image can be from the middle of a term, and a loss can span several |
| `history_diverged` for every lost cursor | every reader would need the operator after each accepted loss |

**What is left.** With an accepted loss, the rollback is missed if the ledger's times do not show it: the clocks went back with the disks, or the
recovery kept the older of the two histories and saw nothing of the other.

No cursor of a fixed size can close that. Take a ledger that was kept up to `after`, and two readers beyond it. One read that very history, and one
read another that parted sooner. What either read beyond `after` is gone, so the service can check no root that covers it. It can tell them apart only by
a hash that ends at or before `after`, and after the parting. Both lie anywhere, and the cursor is made before they are known, so it would need a root for
every seqno. A few more, such as that of its term's first transaction, would narrow the gap; none was tried. The one answer that is always right is
`history_diverged` for every lost cursor, which ends the promise that a reader is told where to go back to.

**Cost.** Cursors are 16 characters longer, and each page reads one more time. A reader that lost payments to disks that were falsely attested
must ask the operator for `after`.

**Tests.** `field/reads/test_cursors_after_a_rollback.py`. The case with the clocks behind and a loss is expected to fail.

## A cursor at the end of a lost segment

The same model found that it got a 503 for good, although all that follows could be read. Its root was checked by a proof from its
last transaction. The next segment starts from that very root, which now serves when the proof cannot be read. The
test is `test_a_cursor_at_the_end_of_a_lost_segment_reads_on`.
