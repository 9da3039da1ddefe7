# A keeper's faulty disk held up a recovery, or started one, and raised no alarm

**Found by** a model, testing unattended recovery.

| how it showed | cause | fix |
| --- | --- | --- |
| A hung disk held up a recovery. | The run waited without end for a live keeper to compare logs. | If the others suffice, it waits a second. A look is refused after 5 s. |
| A hung or unreadable disk raised no alarm. | Only the status's message had a failed load. | Each is an alarm while it lasts. |
| A log that was altered, with its checksums mended, was never replaced, and held up a dry run for 100 s. | Only a failed checksum counted as damage. | So does a log that fails to restore both before and after another's does. A keeper whose load has failed says so at once. |
| Syncs of 700 ms started a recovery. | The leader sent no pulse while a message was unanswered, nor while keepers seemed too few. | It sends them regardless, for 15 s. |
| So did a leader that was cut from the keepers alone. | A hand-over takes longer than `recover_after`. | A node that hears a leader and a majority waits 15 s. |

**Not done.** Having every follower plead all the time. That would delay each real recovery by a plea's life.

**Cost.** A recovery starts up to 15 s later where a leader and a majority run, and yet cannot release. A spare that is cut from the leader too does not wait.

**Test.** `field/unattended/test_faulty_keepers.py`, `field/keepers/test_mishaps.py`.
