# An id that is sent while all keepers are down holds up other payments

**Found by** a model, testing the fixes to the keepers' guard. It is new with them, and open.

All keepers are killed, and a bank sends an id that is no UUIDv7. The keepers return and count, but no payment commits, on channels either, until one of them has its runs of ids. The test holds those back; how long real keepers take was not measured. Nothing is lost.

**Cause.** A keeper [no longer holds a block whose ids nobody has looked up](../decisions/a-failed-look-up-is-no-verdict.md). The leader refuses such ids only if the keepers say that they are blind, and silent ones say nothing.

**Not tried.** Refusing them while the keepers are silent too. That would leave the block that is in flight as the power fails.

**Test.** `field/keepers/test_keepers_that_return_blind.py`, expected to fail.
