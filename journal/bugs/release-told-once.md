# A restarted keeper never heard of the last release

**Found by** one failure of `test_recovery_in_mid_upgrade` on a crowded machine, and a model that read the leader's feed. A keeper's `commit` stayed at its snapshot for 90 s. Nothing was lost: it held the block, and the next payment would have committed it.

**Cause.** On a quiet ledger the leader sent its signed checkpoint once, and again only after a call had failed. But a connection is made again without any error. A leader that was starved while the keeper restarted saw no call fail. With the leader paused for that moment, real processes showed it in two runs of three, and without the pause in none.

**Fix.** The leader repeats the checkpoint each second. That also covers a keeper that loads its ledger again without a restart.

**Test.** `a_keeper_that_restarts_between_two_heartbeats_commits_the_last_block`, in the simulation.
