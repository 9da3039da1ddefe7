# One `archive init` with a fast clock disabled the later ones

**Found by** a model, testing the operator's tools.

**How it showed.** The command ran once a day ahead. The archive was then lost, and replicas refused the new one as "gone backwards".

**Cause.** A marker's generation is the time of the command, since the place that held the last one may be gone.

**Fix.** If the generation that a replica knows lies in its future, a marker dated within an hour of its clock is the operator's newer word.
The replica writes it again with the next generation. Any older marker is still refused.

**Considered.** A request that replicas use up needs no clock, but an old copy of the archive may hold one that was not.

**Cost.** If the replicas first see the marker more than an hour later, the command must be run again, as their alarm says.

**Test.** `field/archive/test_archive_init.py`.
