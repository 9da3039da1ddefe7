# A change of keepers shuts the operators out while the archive is away

**Found by** a model, testing the operator's tools. **It is open.**

Under a disk budget, with the archive unmounted, `apply` replaced a keeper and failed with `history_unread`. So did `kedge bank stop`, while banks paid.

**Cause.** The office's checkpoint lies in dropped history. An unproved checkpoint halts at any successor, even the lossless one that `apply` asked for.

**Test.** `field/membership/test_apply_in_an_outage.py`, which is expected to fail.
