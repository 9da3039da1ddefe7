# An archive that was slow, or whose uploads hung, raised no alarm

**Found by** two models, one checking a record of requests and one testing with faulty outside services.

**How it showed.** With answers that took 1 s the archive trailed by 32 s, against a promise of 15. With uploads that hung, the first
alarm came after five minutes. Replicas that crashed every 6 s kept payments out of a sound archive.

**Cause.** The alarm went by failures, and by one small read. The 8 s for which entries wait began anew after each upload and each start.

**Fix.** Each replica counts how long every committed transaction has waited, outside the workers. Past 15 s it raises
`archive_failing`, whatever the cause. That age makes an upload due, sooner if uploads are slow. What the log held at the start is due at
once. `KedgeArchiveLags` fires on any such alarm in the last ten minutes; it had needed 1.8 million transactions.

**Limits.** An upload is about eight requests in a row, so an archive that takes 1 s for each is still late at times, and says so. The
age is in memory: after a restart the alarm takes 15 s again.

**Cost.** The alarm is on while a new archive is filled with a long history. A restart may cost a few more small uploads.

**Tests.** `field/archive/test_late_archive.py`, those in `arrears.rs`, and `deploy/alerts.test.yml`.
