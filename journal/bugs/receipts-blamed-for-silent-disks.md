# A recovery blamed its receipts where sound disks had fallen silent

**Found by** the simulation, in seed 2610 of `random_faults` on 872a65f, one of 3,400.

**How it shows.** One of three replicas has a log that is damaged after seqno 28. A recovery begins, all three lose power, and that one returns first. The command begins again, and refuses with `receipt_not_in_ledger`: its receipt reaches seqno 232, and it advises finding the disks that hold the rest. It should have said that too few replicas answer. The seed stops at that refusal, so its end was not checked.

**Cause.** A new attempt knew nothing of the disks that the one before had heard. It held the one log that was left against the receipts, and passed that refusal on.

**Fix.** The command remembers which machines had a log. While any of them is silent, it names those instead, with `too_few_replicas`.

**Test.** `receipts_are_not_blamed_while_disks_that_answered_are_silent` drives the command's machine through those steps. The seed was not repeated, since a seed means the same run only on the same commit.
