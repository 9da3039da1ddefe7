# A keeper that could get no ledger held up each command for 100 s

**Found by** a model, testing recoveries. The only keeper that was left had missed the last recovery. Every `recover --without-keepers` waited for it to load.

**Cause.** It followed the successor, and no node had that log. Its report waited as for a load that is under way.

**Fix.** It refuses once it has sought a log in vain for 3 s. Refusing at once would leave out a keeper whose fellows are just starting.

**Cost.** None. **Test.** `field/keepers/test_last_resorts.py`.
