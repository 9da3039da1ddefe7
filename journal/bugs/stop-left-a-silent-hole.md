# A clean stop uploaded only 16 segments, and did not warn of the rest

**Found by** a model, testing the fixes to archiving.

**How it showed.** The archive was away for 60 segments. It came back, and the only replica was stopped. It exited with no warning, and
the archive lacked 44 segments.

**Cause.** The last upload took one bounded step, and took the newest entries' arrival for success.

**Fix.** It takes steps until it is done. An alarm, a step that gains nothing, or the limit of 20 s ends it with the warning.

**Cost.** A stop can take those 20 s while a new archive is filled.

**Test.** `test_a_stop_just_after_a_long_outage_leaves_no_silent_hole`.
