# One message took the gateway 14 s of work

**Found by** a model, reading the gateway. A message had 1,000 transfers and 3 MiB of `SplmtryData`. 450,000 comments in its header took 13 s.

**Cause.** Each transaction copied the shared data, and searched the header again. Each copy that was too long was dropped at once, so memory did not grow with them.

**Fix.** The header's agents and date, the original message, the group's status and the shared data are each read once.

**Cost.** None.

**Test.** `field/gateway/test_limits.py`.
