# An end that cannot be compared

Under a disk budget a keeper cannot prove that its log holds an old end. But a recovery needs less: that nothing was released in the shorter log which the longer lacks.

| option | why not |
| --- | --- |
| keep the root of every block | It grows with the ledger, which is what a budget is against. |
| keep the segments in which a listed keeper's log ends | Nobody knows where a dead keeper's log ends. Keeping all since it was last heard fills the disk. |
| take an unread end for held | The model loses a payment: a thief of the service key gives two keepers a long branch, and they pass over the third. |
| go by what the leader calls released | The same thief says that. |

**Chosen.** A keeper has *witnessed* a point once it has seen a majority stand by it. No rival of that is ever released, so every end up to its seqno can be passed over, held or not: `outruns` in `rules/src/keepers/past.rs`. The lagging keeper takes a copy and keeps its standing, and its old log is set aside.

A keeper drops a segment only once its disk shows such a point beyond it. Storing the point more often was not enough: a power cut could come between the drop and the next round.

A recovery passes unread ends over only if it cannot choose otherwise. Keepers of 0.6.0 make the choice again, and must count the same witnesses wherever they can choose.
