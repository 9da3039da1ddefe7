# Two slow keepers of five hold the time back while a third is down

**Found by** a model, testing the fixes to the time. It is new with them, and open.

After a power cut, two keepers start a day slow and one stays down. The ledger's time goes on from its last block, so it stays behind by the outage. A payment whose deadline passed 30 minutes ago settles, and `kedge pay` gets `id_from_the_future` for its UUIDv7. Under 0.6.0 the time was right. While the keepers still run 0.6.0, one slow keeper and two that are down are enough.

**Cause.** A keeper that is unheard [now allows nothing](../decisions/keepers-agree-on-leaps.md). Two slow clocks and two right ones look to the keepers just like two right ones and two fast ones, and the replicas' clocks are no witness, since an intruder sets those.

**Why the fix stays.** Before it, one fast keeper and two silent ones moved the time a year, for good. This lag ends when the third keeper returns or a clock is set, and raises an alarm.

**Not tried.** A leader could judge deadlines by the later of the block's time and the replicas' clocks, and refuse an overdue payment without recording it. That would end the wrong answer, and leave the refused UUIDv7s.

**Test.** `field/keepers/test_slow_minority.py`, expected to fail.
