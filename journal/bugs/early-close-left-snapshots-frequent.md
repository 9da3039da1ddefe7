# A crash at an early close left `snapshot_every` low

**Found by** the model that made segments close early. Attachments of 8 KiB do that every 5,000 payments or so.

**Cause.** The leader lowered the setting in one block and put it back in the next. Only its memory had the old value.

**Fix.** In format 4 the least value that a block sets counts towards closing, so one block does both.

**What is left.** Earlier formats' rule is fixed for ever, so the two blocks remain until an upgrade has reached format 4.

**Cost.** None.

**Tests.** `field/archive/test_segment_bounds.py`, `books/tests/books/blocks.rs`.
