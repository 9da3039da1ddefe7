# The checker's timetable lost its sleeping bank

**Found by** a model, running the timetable for separate machines on one.

**How it showed.** Part 2 failed with an `AttributeError` where the bank should wake.

**Cause.** Only a running client passes a possible loss, so the bank had become a process. It was started in part 1, whose office ends before part 2. CI does not run the timetable.

**Fix.** It falls asleep early in part 2.

**Cost.** It sleeps through 15 recoveries there, not 24.

**Test.** `checker/check one-machine`.
