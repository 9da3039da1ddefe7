# An old file paid its last rows again, after another old one that began alike

**Found by** a model, attacking the fixes to `kedge pay`.

**How it showed.** Monday's and Tuesday's files shared their first 8,192 rows. A week later Monday's came back, `pay` took Tuesday's
beginning for a run of it that was cut short, and the `--sequence` that it advised paid Monday's last rows again. 0.3.0 refused.

**Cause.** With no recent beginning, only the newest old one was read.

**Fix.** A file of several requests is read from its oldest beginning.

**Cost.** Such a file's search reads its payers' payments since that beginning.

**Test.** `field/paying/test_old_file_alike.py`.
