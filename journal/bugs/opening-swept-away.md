# The opening that was handed in was swept away

**Found by** a model, following the runbook with a backup from before the last recovery.

**How it showed.** The newest certificate was refused as `unknown_identity`, always on slow disks and now and then on fast ones. The way back that the
refusal advised lost thousands of payments which `service.opening/` held.

**Cause.** A machine that waits for a ledger removes half-written files at each retry, and so removed the one that was being handed in. The command
took the failure for a machine that had no use for the files.

**Fix.** The sweep waits for a segment that is being written. If every machine that could take the files fails to, the command refuses with
`storage_failed`, and advises no way back.

**Cost.** None.

**Tests.** The last two in `field/recovery/test_kept_openings.py`.
