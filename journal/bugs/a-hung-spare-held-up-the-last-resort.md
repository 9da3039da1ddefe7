# A hung spare held up the last resort

**Found by** a model, hanging each disk in turn. **How it showed.** A spare with no seat was fenced, and its disk then hung. The command waited two minutes for its record.

**Cause.** With no keepers to go by, a successor was final only once every fenced machine had recorded it.

**Fix.** After 5 s the run goes on without those that have not answered, if enough seats and most of the fenced machines have recorded it. A refusal still ends the run.
That is no weaker than if those machines had been dark from the start, and two runs that fenced the same machines still meet on one. The wait only decides when to go on.

A new attempt was the other way. It would have to finish the successor that is already recorded, and would meet the same disk.

**What stays.** A disk that hangs before it has answered its fence is still waited for. It may hold the furthest history, and only the operator can give that up, by stopping the machine.

**Tests.** `field/keepers/test_long_stalls.py`, and the command's model, with two runs at once.
