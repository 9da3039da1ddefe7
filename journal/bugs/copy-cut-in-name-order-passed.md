# A copy of a backup that was cut in the order of its names passed the drill

**Found by** a model, testing the operator's tools.

**How it showed.** `tar --sort=name` was cut in the open segment. The drill passed at seqno 2,410 of 2,910, with only `log_torn`. Cut
before `snapshots/`, it passed with no warning.

**Cause.** Only `reach` showed a cut, and it sorts after `ledger/`. A folder without it must pass, since the first release's backups were
made with `cp`. Nothing named the snapshots.

**Fix.** A backup has the note `contents`, which sorts first. A copy with it must have `reach`, and the newest snapshot with every piece.
By reading, a failed read of a full open segment also passed for its absence, which turned off the check for a missing next one.

**A copy that is cut before both notes,** in some other order, has just the files of a backup made with `cp`. No manual of a release that writes format 4
offers such backups, so in that format the drill refuses any copy without `reach`. One in an earlier format is refused if its log is torn, and otherwise passes with a warning.

**Cost.** Whoever still makes backups with `cp` must use `kedge backup` for a drill to pass.

**Test.** `field/backups/test_cut_copies.py`.
