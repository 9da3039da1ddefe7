# A mirror that has been taken over gives its readers any balance

**Found by** a model, checking the manual's limits for a proof. This one had none.

**How it shows.** A server with an admitted mirror's key passes on the service's word that it is admitted, and changes the balance. The client returns that balance.

**Cause.** The service signs transactions, and the state only at a snapshot. So nothing that a mirror can show proves a balance between two snapshots.

**Fix.** A client sends a read to a node that is no replica only with `trust_mirrors`. That covers every read, since a false payment in a feed is worse than a false balance. A mirror passes all but balances, channels and the directory on to a replica anyway. A client that was given only mirrors learns the replicas from them.

To confirm each balance at a replica would cost more than reading it there. A signed root of the state in each block would take a new format, and work on every payment.

**Cost.** By default, mirrors take no reads off the replicas.

**Test.** `field/following/test_mirrors_word.py`.
