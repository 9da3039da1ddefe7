# History that no replica fetched

**Found by** models, testing recoveries and the operator's tools.

**How it showed.** After the manual's `--import`, or two quick moves with no archive, old transactions got 503 for good, with no alarm.

**Cause.** Upkeep never had the imported folder as a source. A machine that was left behind served only the successors that it had recorded, and
did not ask them where the service had gone.

**Fix.** The folder is a source while history is incomplete. A former machine asks its recorded successors, and serves the replicas of the newest
lineage that it has verified. Segments that every member lacks raise an alarm that names them.

**Cost.** Imported history is copied to each replica, unless a disk budget lets the archive stand in.

**Test.** `field/archive/test_stranded_history.py`.
