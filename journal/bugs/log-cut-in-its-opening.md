# A replica whose log was cut in its opening block stayed out

**Found by** a model, following up a lead from a review.

**How it showed.** It stayed `catching_up` for ever, with no alarm.

**Cause.** The cut passed for an unfinished write, so the log counted as sound. Each restore from it then failed.

**Fix.** A log is made with its opening block, so one without it is damaged. The replica raises the alarm, stops counting and copies a peer's.

**Cost.** None.

**Tests.** `field/availability/test_catching_up.py`.
