# A note of a clone made a recovery pass over the real archive

**Found by** a model, attacking the fix that takes a disk before an archive to which a clone has written.

**How it showed.** A clone uploaded one payment, and the real service then archived 3,200 more. Every disk was lost, and a backup was
put on one. The recovery offered the backup, and 2,200 acknowledged payments that the archive held were written off. 0.3.0 kept them.

**Cause.** Any open note of a conflict made the archive's history count as the clone's.

**Fix.** It does not if that history lacks the end of a noted run, or if another source has gone past every noted run on the same
history. The archive is still passed over for a backup from before the clone, if the clone paid nothing, if the real service has paid
nothing since, or if the noted runs are gone. The refusal then names the `--floor` that takes the archive.

**Cost.** While a conflict is noted, a search reads the noted runs.

**Test.** `field/archive/test_disputed_archive.py`.

# What the note did not settle

**Found by** models, testing recovery. The tests are in `field/archive/test_disputed_archive.py` and `field/recovery/test_rival_histories.py`.

The note is written by whichever side is behind, and an idle clone is behind. So it shows a dispute, and never who is real. The
rules are in [the internals](../designs/ledger-end.md#a-disputed-archive).

| how it showed | cause | fix |
| --- | --- | --- |
| After `archive init`, a clone's 200 payments became real | a note that had been seen to was ignored | it still lets a disk that served outrank the archive |
| An idle clone's note made a backup beat 300 real payments | any other source outranked a disputed archive | only mirrors and disks that served do |
| With all else lost, a clone's payments lay below the recorded loss, and could not be left out | nothing said where the other side ended | the note says; the loss begins there, and `--floor` cuts there |
| After a rollback the service wrote more than it lost, and the loss was recorded 500 payments late | only the newest runs were followed | noted runs are put together backwards, and ranked as committed. The first case still failed, since both had uploaded under one name, so copies in `set-aside/` are read too |
| By reading: replicas of an ended identity noted their successor's runs, which then looked disputed | the note did not say who wrote it | such runs alarm, and dispute nothing |

**No fix exists** for the choice itself when only the archive is left: swap the two sides, and the archive has the same bytes. The
recovery keeps the longer history, since a dropped payment cannot be brought back, and the operator decides.
`test_with_all_else_lost_a_clones_payments_stay_out_unasked` shows it, and the test before it the way on.

**Cost.** Each search reads the note, at once with its other first requests. The note has two more fields, which 0.3.0 passes over.
While a note is open, a recovery with too few disks records its loss from the dispute, however long ago that was.
