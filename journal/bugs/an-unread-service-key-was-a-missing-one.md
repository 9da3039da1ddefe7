# An unread service key was taken for a missing one

**Found by** a model, running the sweep of failing reads. A replica whose service key could not be read ran on with no HTTPS certificate. Callers got no answer, and the log gave no reason. The sweep draws its faults, so it met this only now and then.

**Cause.** The vault gave `None` for any failed read.

**Fix.** Only a missing or damaged key is `None`. An unread one stops the node with the file's name, as a failed disk does, and is not overwritten.

**Cost.** A node whose read fails just once now stops too, and must be started again.

**Test.** `field/unread/test_failing_reads.py`.
