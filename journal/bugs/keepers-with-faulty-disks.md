# A keeper's faulty disk held up a recovery, or started one, and raised no alarm

**Found by** a model, testing unattended recovery.

| how it showed | cause | fix |
| --- | --- | --- |
| A hung disk held up a recovery. | The run waited without end for a live keeper to compare logs. | If the others suffice, it waits a second. A look is refused after 5 s. |
| A hung or unreadable disk raised no alarm. | Only the status's message had a failed load. | Each is an alarm while it lasts. |
| A log that was altered, with its checksums mended, was never replaced, and held up a dry run for 100 s. | Only a failed checksum counted as damage. | So does a log that fails to restore both before and after another's does. A keeper whose load has failed says so at once. |
| Syncs of 700 ms started a recovery. | The leader sent no pulse while a message was unanswered, nor while keepers seemed too few. | It sends them regardless, for 15 s. |
| So did a leader that was cut from the keepers alone. | A hand-over takes longer than `recover_after`. | Nodes that hear a leader and a majority say so with their questions, and the keepers wait 15 s. |
| So did a spare that was cut from that leader too. | Each node decided for itself whether to wait. | The same: one node's word holds back every report. |

**Not done.** Having every follower plead all the time. That would delay each real recovery by a plea's life. Only a word that arrives 400 ms into
the silence counts, and the keeper asks for it again every 100 ms.

On a large ledger, a needless recovery once began 1.3 s after a slow one. Nodes that heard the leader would have waited 15 s, so its runner heard none. Their word now
stops such a runner. That is inferred: the run was not repeated.

**Cost.** A recovery starts up to 15 s later where a leader and a majority run, and yet cannot release.

**Test.** `field/unattended/test_faulty_keepers.py`, `field/keepers/test_mishaps.py`.
