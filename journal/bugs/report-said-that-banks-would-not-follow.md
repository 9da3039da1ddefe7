# A report said that banks would not follow, and they did

**Found by** the simulation. A replica was cut off as the recovery ended, and signed for it later.

**Cause.** The report foretold what it could not know. A replica that stays away and one that returns look the same when it is written.

**Fix.** It says only that banks cannot follow as things stand, and the manual says what can change that. Its advice, to hand out the certificate, is right in both cases.

**Cost.** None.

**Test.** The simulation's `chaos/disasters/verdict.rs` allows a report to err only that way, and only if more than kills disturbed the recovery.
