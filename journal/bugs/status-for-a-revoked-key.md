# A closed replica gives its status to a key that was revoked while it was down

**Found by** a model, testing reads. **Not fixed.**

A replica is killed. The others revoke an auditor's key, and then fail. The first starts again, and the auditor asks for its status.
Its disk, and all that it can hear, are just as if the key had never been revoked. So it gives both keys the same answer. To refuse
both would blind every monitor in the outages that monitors are for, and `/v1/status` is promised to answer when nothing else does.

While it restores and other replicas are open, it could ask them, as a drill does. That would put a call that may time out in
front of each status in an outage, to shorten a window that ends when the replica has caught up. We did not. The status and the metrics
name no bank, account or payment.

**Test.** `field/reads/test_open_reads.py`, as a known issue.
