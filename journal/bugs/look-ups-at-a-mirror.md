# The clients threw away a mirror's answer to a look-up

**Found by** a model, testing the clients. A reader that reached only mirrors got `unavailable` from `kedge payment`, and `OutcomeUnknown` in Python.

**Cause.** Both clients took any request with a body for a write, which only a replica may answer.

**Fix.** A look-up by id goes by the rules of a read. `kedge pay`, `kedge payment --cancel` and the gateway act on what they find, so they still take only a replica's word.

**Cost.** None.

**Test.** `field/mirrors/test_lookups.py`.
