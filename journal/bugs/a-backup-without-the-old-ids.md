# A backup lacks the old ids, and does not say so

**Found by** a model, testing the operator's tools. **It is open.**

Under a disk budget, a replica was emptied and backed up before it had fetched its runs. `backup` exited 0 with no word of ids. Only `rehearse` warned.

**Cause.** The backup copies the runs that are listed, and never asks whether they cover the gap.

**Test.** The first in `field/backups/test_what_a_refresh_omits.py`, which is expected to fail.
