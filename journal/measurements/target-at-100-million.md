# The target at 100 million accounts

**The question,** written before any machine was borrowed. On one machine, a recovery onto seven empty ones takes six times what their links need, at 10 million accounts.
Where does the time go at 100 million, from the oldest snapshot, when each machine has its own link, disk and cores? Fifteen such nodes need 100 GB of memory at rest and
seven more need as much again at their peak, so one machine cannot say.

The least that answers it is a machine for each of 7 replicas, 3 spares, 5 keepers and 7 clean machines, one for the banks and operators, and a few small ones for the archive.
