# Damaged keepers woke each other

**Found by** a model, testing keepers. Three keepers held the last payments. Two had their logs damaged, and the third was down. The two copied
the logs of the two that lagged, and counted again. A recovery dropped the payments, and said that nothing was lost.

**Cause.** A waking keeper took any three answers, also from a keeper that knew its own log to be short.

**Fix.**

| mix | what stops it |
| --- | --- |
| two damaged or emptied | Only a whole keeper's answer wakes another. |
| a cut log, damage in the last block, an old data directory | These looked like plain restarts. A keeper now notes its end beside its key, and so knows of them. |
| one damaged, and one an image of a whole machine | The damaged one needs three that count, or all four others. |
| two machines installed afresh | New keepers wake each other only while their logs show nothing that keepers released. |
| a witness that is emptied after it has answered | Its answer is void once its later start is known. |

**After a power cut.** At first that note was not synced. A model, going through the promises, cut two keepers' logs after a power loss that had set their notes back, and a recovery dropped a payment
and said that nothing was lost. The note is now synced before the keeper answers, and a keeper that has one and cannot write it stops.

**What is left.** Two images of whole machines look exactly like two restarts.

**Cost.** A second, small sync after each of a keeper's syncs, on a payment's path; [measured with other fixes](../measurements/cost-of-the-fixes-in-0.5.0.md). A keeper that has lost its log waits if one
other is down and a third has restarted. Three that lose theirs at once stop the service.

**Test.** `field/keepers/test_damaged_keepers.py`. The model has damage beside a rollback, and the simulation lets two keepers forget at once.
