# A read got a 504

**Found by** a model, testing the core.

**How it showed.** A leader's log hung, with payments waiting. A balance `at` a time got 504 `outcome_unknown`, where a read is promised a 503.

**Cause.** To make a time final the leader commits an empty entry, and the wait for that ended as a write's does.

**Fix.** `Engine::barrier` gives `no_leader` instead. No other read proposes anything.

**Cost.** None.

**Test.** `test_a_read_whose_time_cannot_be_made_final_gets_a_503`, in `field/reads/test_final_times.py`.
