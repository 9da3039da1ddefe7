# Under steady payments a node never read its earlier entries again

**Found by** a model, testing the fixes to archiving.

**How it showed.** Eleven bytes near the start of a busy log were overwritten. The node acknowledged thousands of payments behind them.

**Cause.** The read-back began again only when it found no new entry. On a busy log it followed the end.

**Fix.** Each round's end is fixed when it begins. A new file begins a new round.

**Cost.** A busy node now reads up to 64 KiB at each check, as an idle one did.

**Test.** `a_log_that_grows_between_all_checks_is_still_read_again_from_its_start`.
