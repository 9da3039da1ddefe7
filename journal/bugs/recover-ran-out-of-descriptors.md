# Short of descriptors, a recovery took a running mirror for silent

**Found by** a model, stressing the service.

**How it showed.** With 1,100 dark mirrors and the usual limit of 1,024 open files, a dry run planned the loss of payments that the one
running mirror held.

**Cause.** The command calls every mirror at once, and only `kedge node` raised its limit. Its own `EMFILE` counted as the mirror's silence.

**Fix.** Every command raises its soft limit. If that is not enough, an operator's recovery refuses before it mints, and names the limit.

**Cost.** Under a hard limit below the number of nodes, the operator must raise that first.

**Test.** `field/recovery/test_what_was_not_seen.py`.
