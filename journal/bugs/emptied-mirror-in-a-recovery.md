# An emptied mirror did not find the new replicas

**Found by** a model, testing recoveries. Every replica was replaced by a recovery while a mirror ran on an emptied disk. The report said that mirrors follow; this one went on calling the old machines.
Mirrors that kept their disks followed, also if restarted, missing from `operator.toml`, or called by a rerun.

**Cause.** It knows no operator's key, so it turns away the call that names the new replicas.

**Not fixed,** and no fix was tried. `field/mirrors/test_emptied_mirror.py` is expected to fail.

A model attacking the recovery found the same of a mirror that was down during it, or that restarted before it had the new certificate. The first gets no call, and the second
had the machines' names only in memory. No fix was tried for those either; the same file shows the first.
