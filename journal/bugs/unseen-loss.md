# A loss that no link admits raised its alarm where nobody looked

**Found by** a model, reading the code against the promises of 0.2.0.

**How it showed.** Rolled-back disks recovered before a good one returned, so the link said that nothing was lost. The good replica
kept the old certificate, under which neither `kedge status` nor Prometheus could read its alarm.

**Cause.** It told nobody.

**Fix.** It tells the other replicas again and again. Each raises the alarm under the new certificate, with the seqnos and the
witness's name, if the witness is listed and no later link accepts that loss.

**What remains.** The service goes on, as it does when that replica is handed the new certificate. Its evidence is signed by a
retired key, which must never be able to stop a service. If the new history is at least as long as the lost one, the replica says
`history_diverged` and finds the loss only once it is given the new certificate.

**Cost.** None.

**Test.** `field/rollbacks/test_old_services.py`.
