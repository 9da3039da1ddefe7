# A surviving replica counted as holding the whole history

**Found by** a model, testing recoveries.

**How it showed.** A replica got a new disk, and the other two were lost before it had fetched their segments. A mirror had them all. The
recovery took none, and named no hole.

**Cause.** A disk that had served was not looked at for gaps.

**Fix.** With too few disks every history is, and mirrors fill what is missing or has rotted. A state in memory is not restored again for that.

**Cost.** A recovery from a warm survivor verifies its open segment, lists its own segments, and reads those that a mirror could replace, 2^25 transactions
at most. The run does not repeat that reading after its dry run. It was not timed.

**Tests.** `field/mirrors/test_mirrors_fill_gaps.py`.
