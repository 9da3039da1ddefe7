# Another agent's transfer was told ACSC

**Found by** a model, testing the fixes to the clients. Two agents share an account, one listed by its BIC and one by its member id. Each sent a like transfer with the `TxId` 1 and no UETR. Both got ACSC, and one was paid.

**Cause.** The gateway took two names that lead to one account for one agent.

**Fix.** With no UETR, a transfer is the same only if the two messages share a name of the agent in its key. Otherwise a like one gets AM05 and no status.

**Cost.** A true repeat that shares no name of that agent gets no status either, since nothing tells it from the other case. Two tests in `field/gateway/test_repeats.py` expected ACSC for it, and now expect no status. The second agent must give its transfer a new id.

**Test.** `field/gateway/test_other_names.py`.
