# A mirror's ledger stayed closed, and its status said that all was synced

**Found by** `test_a_mirror_keeps_up_with_the_shortest_segments`, which failed a whole run again after
[its first mend](a-mirror-ahead-of-its-disk.md). The mirror said `unsynced: 0`, and its disk had none of the later half of the payments.

**Causes.** That run's folders were not kept, so the first is likely rather than proved. The other two give its very message.

1. The listing of open segments dropped a name whose file had gone. If the only one was sealed in that moment, the node seemed to have
   no log. The mirror's read-back took that for damage, and closed the ledger. Any reader of a running node could meet this.
2. The ledger began again only at the newest cut, and only if that cut's evidence came within 16 segments. Replicas with busy disks
   recorded evidence for 2 to 10 cuts in a hundred. So it failed again and again, with no alarm, and waited longer each time.
3. While no ledger was open, `unsynced` was 0.

**Fix.** A listing in which a file has vanished is taken again. The ledger begins at the first cut that gets evidence, and executes its
way there. Until it is open and whole, all that the mirror has executed counts as unsynced. The test is unchanged.

| the test, on a machine with a load of 100 to 600 | failed before | after |
| --- | --- | --- |
| its open segments deleted meanwhile, which closes the ledger | 6 of 6, three with the same message | 0 of 6 |
| the listing stalled for 2 s, 66 times | 0 of 8; the ledger closed once | not run |

**Tried in vain.** 26 runs on busy cores, some with slow or uneven syncs on the mirror, the replicas or both, with a paused mirror, or
on a disk in memory. None closed the ledger. A first fix counted from where the closed ledger had ended, but a ledger that fails may have lost more.

**Cost.** None on a payment's or a recovery's path. A mirror may gather 1 GiB while it waits for evidence, as 16 usual segments were.

**Tests.** `a_log_that_is_being_sealed_is_never_listed_as_absent`, `a_lost_log_begins_again_at_the_first_cut_that_gets_evidence` and
`test_a_mirror_whose_ledger_is_closed_does_not_say_that_all_is_synced`. Each fails without its fix.
