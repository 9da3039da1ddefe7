# A refresh overlooks rot in an earlier identity's log

**Found by** a model, testing the operator's tools. **It is open.**

After two recoveries, a bit was flipped in a backup's older open segment. The refresh exited 0 with no word, and `audit` then failed.

**Cause.** The refresh reads sealed segments, pieces and runs again, but goes by name and length for open segments.

**Test.** The second in `field/backups/test_what_a_refresh_omits.py`, which is expected to fail.
