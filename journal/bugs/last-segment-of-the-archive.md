# Harm to the archive's last segment cost far more than that segment

**Found by** two models, testing recoveries.

| how it showed | cause | fix |
| --- | --- | --- |
| One rotted bit got every recovery refused, and the advice kept 600 of 5,600 payments | The second search offered that segment again, unread, since it remembered the run after it | What lies beyond the gap vouches for nothing. A sealed segment that fails gives way to the one before |
| With it missing, its payments and all later ones were dropped, although its snapshot was there. Before an opening, the identity was refused | The search threw away runs that followed no segment, guessing that they could not be restored | It keeps them, and the restore decides. If that fails, the search is made again with the gap, as for any other |

By reading: each gap used up one of the command's four attempts, and a rehearsal was still remembered after the restore that it stood for had failed. Neither is so now.

**Cost.** Runs that cannot be restored cost one restore in vain, before the fence.

**Tests.** `field/archive/test_sound_history_is_kept.py`.
