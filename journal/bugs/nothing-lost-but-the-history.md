# A recovery said "nothing is lost" with most of the history on no disk

**Found by** a model, testing recoveries. Under a disk budget every keeper had dropped the old segments, and the archive was destroyed with the replicas. In one run seqnos 1 to 1,545 of 2,057 were gone.

**Cause.** The verdict came from the ends of the keepers' logs alone.

**Fix.** The command lists the segments of the keepers, the machines and the archive, and says that nothing is lost only if they leave no gap. A source that cannot be read makes the verdict "may be missing".

**Not done.** Holdings in each keeper's report: keepers of 0.5.0 could not give them, and a listing needs nothing new of them. Nor does a run wait for the listing, which it makes once payments flow.

**Left.** It goes by names, so a segment that is damaged in every place counts as held. `kedge recoveries` shows the link, which speaks only of the ledger's end.

**Test.** `field/keepers/test_missing_history.py`.
