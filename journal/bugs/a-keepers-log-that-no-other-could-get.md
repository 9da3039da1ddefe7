# One keeper's log stopped a recovery, although the other four agreed

**Found by** a model, altering stored frames from a seed and making their checksums right.

**How it showed.** One keeper's log had an added blank entry. The recovery chose that log, minted, and was refused by the other four: "no other keeper gives it the log". Each
attempt ended so. Nothing was lost.

**Cause.** Logs rank by their last entry, and nothing signs a blank one. The others could not append the rest of that log to theirs, and each attempt chose it again.

**Fix.** If keepers cannot get the chosen log, and the others have a margin without its holders, the next attempt leaves those out. That is the same as if they were down.

**Rejected.** Preferring the end that most keepers report, among those with one root. An empty block that closes a segment may have been released, and the root does not show it.

**Cost.** One attempt more in that case. Where the others are only a bare majority, the command still refuses, and the operator decides whether to stop that keeper.

**Test.** `field/keepers/test_logs_out_of_reach.py`.
