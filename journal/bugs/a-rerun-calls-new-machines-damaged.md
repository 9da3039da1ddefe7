# The rerun of a recovery calls sound new machines damaged

**Found by** a model, testing the core. **It is open.**

A recovery onto empty machines was killed after `mint`. The rerun lost nothing, but warned `ledger_damaged` for each machine.

**Cause.** By reading, the first run leaves a sealed segment with no open one, which a restore calls damage.

**Test.** `field/keepers/test_reruns_onto_empty_machines.py`, which is expected to fail.
