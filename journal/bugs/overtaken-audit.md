# An audit that a recovery overtook called sound snapshots bad

**Found by** a model, testing the operator's tools. A recovery opened while `kedge audit` read a live data directory or the archive. The audit failed with
`not_endorsed`, and advised removing the new identity's snapshots.

**Cause.** It looked for a successor only as it began, and then judged every file by the old certificate.

**Fix.** An audit that has found fault looks again, and ends with `stale_identity` if a successor has opened.

**Cost.** One more search for the ledger's end, in an audit that fails.

**Test.** `field/backups/test_overtaken_audit.py`. Audits that were paused at many points while payments sealed segments, with and without a disk budget, blamed no file.
One that was paused within a read of a folder archive said that this did not answer.
