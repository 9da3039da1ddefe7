# What a killed recovery's rerun dropped, or did not say

**Found by** models, testing recoveries, and by the simulation. The tests are in `field/recovery/test_unfinished_recoveries.py` and
`field/recovery/test_recovery_verdicts.py`, and that of the backlog in `field/mirrors/test_mirror_disasters.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A lossy run was killed at its record, and a mirror returned with 300 more payments. The rerun dropped them, even with `--floor` or `--receipts` | those were checked against the history found, and the recorded one was then finished | it refuses, and names `--supersede`, if anything found or required lies beyond the record. A bank's claim is judged against the record too |
| The machine with the backup was lost after such a kill, and early history that a mirror held became unreadable | what the run had sealed led as far as the mirror, which was then not read | where no disk has served, the mirrors are read, and their files are put in front of the log if that closes a gap |
| With no run killed: the archive had been sent only the newest of a backlog. The rest was on a running mirror, and became unreadable with no warning | the mirror was read only until its log followed some segment | the same. The rehearsal also lists the sources' names, and warns of any hole that is left |
| The rerun did not name a hole in the history | only the last step's warnings were reported | the operator's note keeps them |
| The dry run said that banks would follow an unsigned step that had opened, unreported | it looked at such a step only while it was unopened | the note decides, as it does for the run |
| On replicas of 0.3.0, a new plan published the recorded identity and was refused as used | that release lets only the same plan through | the dry run refuses, and names `--supersede`, which banks follow |

A gap that follows an older one is filled only if some snapshot lies between them, since the longer log needs a state to start from. A model, attacking
the fix, found that rot before the gap then stopped a recovery which a later snapshot would have carried. So the search restores the longer
log before it takes it.

A mirror's log from before the last recovery [has a way of its own](mirror-log-of-an-earlier-identity.md).

**Cost.** A recovery from backups or the archive alone waits for the mirrors and merges once, even if they have nothing more. It lists the
archive's segments beside its rehearsal. Neither was timed. A rerun after a record
waits for them too. To finish a lossy record in spite of a source that has more, that source must be stopped.

## A new plan for an identity that was published and never opened

Banks take a step that the replicas did not sign only by a plan for the identity that they hold, once its machines say that it opened.
A new plan is for the published identity, so they halt. Making it a plan for the banks' identity would need the fence and the minter to
let it through any number of unopened identities, which is the check that stops a used approval. That was judged too great a risk for a
fault that costs only the handing out of a certificate.

The dry run says that banks will stop, and names the way that they follow: plan from their certificate, and supersede its successor.
Both are in `test_banks_follow_a_new_plan_after_a_lossy_run_was_killed_at_publishing`. Sixteen random series of two killed plans and a
third, with machines lost between them, gave no other difference between a dry run and its run than that of 0.3.0 above.
