# Statuses, drills and audits that claimed too much, or too little

All were **found by** models, testing the operator's tools and following the manual. The tests are in `field/backups/test_verdicts.py`, but
for the alarms', which is beside their code.

| how it showed | cause | fix |
| --- | --- | --- |
| A copy of a backup with 38 of 41 segments missing passed the drill | `reach` gave only the end, and a disk budget explains any gap | The drill refuses a backup with a gap, unless its `reach` says that it was made so |
| So did one whose older segments were cut short or empty, as `cp` leaves them on a full disk (a model, testing that fix; `field/backups/test_cut_copies.py`) | The new check went by names | A segment counts only if its summary is sound and fits its name and length. That costs a read for every segment. Damage inside one is still for `audit` to find |
| A drill missed a deleted segment, since a lost branch's file ended at the same seqno | It went by the seqnos in names | It follows each segment's head, as `inspect` does. That costs a read for every segment |
| A drill of a cut-off leader's backup gave balances that never were | Its uncommitted end was taken for ledger, unsaid | A recovery from it would keep that end, so the drill does too, and names the seqnos |
| A restored backup raised the alarm of lost commits, with none lost | A refresh removed the first of that leader's two open files, and kept the second for ever | It sets aside each one whose start the ledger has sealed |
| `audit` passed with every note in `ranges/` destroyed | That folder and several notes were in none of its lists | They are checked |
| `audit --since` skipped history that was new since an accepted loss | A seqno does not say which history it means | It goes back to each loss after `--since-identity`. That was first an epoch's number; a model showed that a recovery from an earlier certificate uses the number again, so an identity that is not on the chain now gets a whole audit |
| A snapshot that was kept by renaming it failed every audit | A name that is no number was taken to claim seqno 0 | It claims nothing |
| `sidecars` refused a backup from before a recovery, though given the archive | It looked only for the directory's own log | It then takes the furthest history |
| `inspect` found a gap on a running node | It read `reach` after the log | It reads it first |
| A replica whose disk hung counted among those that work | The others commit without it, and it confirms reads | After 5 s in one write it raises an alarm and confirms nothing |
| A bank was told of three failures survived where two stopped payments | It may not read the directory, and the sites were then left out | It is told that only the operator's status can say |
| A read-only folder pushed out the alarm about lost payments | The oldest alarm went first | The oldest of the commonest kind does |
| `/v1/health` was 200 on a spare, which refuses banks | It asked only whether the service commits | It is a 503 |

**Cost.** A backup that 0.3.0 made under a disk budget passes the drill only with the archive, or once it is refreshed; and 0.3.0 takes
the `reach` of a new one of that kind for damaged. We first wrote the start into every backup's `reach`, which left older backups unguarded.
