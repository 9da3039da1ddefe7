# A recovery blamed its receipts where sound disks had fallen silent

**Found by** the simulation, in seed 2610 of `random_faults` on 872a65f, one of 3,400. It is open.

**How it shows.** One of three replicas has a log that is damaged after seqno 28. A recovery begins, all three lose power, and that one returns first. The command begins again, and refuses with `receipt_not_in_ledger`: its receipt reaches seqno 232, and it advises finding the disks that hold the rest. It should have said that too few replicas answer. The seed stops at that refusal, so its end was not checked.

**Cause.** Not confirmed. The damaged replica's search seems to be held against the receipts before the disks that answer are counted again.

**Not tried.** No fix, and it was not repeated on real processes.

**Test.** None, since a seed means the same run only on the same commit.
