# A recovery that had not heard the archive recorded that nothing was lost

**Found by** a model, trying the faults that the manual admits.

**How it showed.** Every machine of a service without keepers was put back from an image, and recovered. The archive had 300 more
payments, and took 2 s a request. The recovery dropped them and recorded `quorum`, with only a warning.

**Cause.** With enough disks the archive got 5 s. After that, or after a failure, it counted as agreeing. The note of a conflict was
also read where no failure was noticed.

**Fix.** The timer is gone: the archive answers or fails by its own limits on silence. If it fails, the run refuses, unless a majority
has kept running or the operator gives `--disks-intact`. `--without-archive` goes on, and then records a possible loss.

**Not done.** A majority that kept running still needs no archive. If it was rolled back, that loss came with its reopening, and
[needs keepers](../decisions/what-needs-keepers.md).

**Cost.** An archive that hangs holds such a recovery up for two of its limits, about 40 s, and not 5. After a total restart, a recovery
beside a failed archive needs a flag.

**Test.** `field/recovery/test_unread_archives.py`.
