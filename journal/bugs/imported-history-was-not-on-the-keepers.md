# An import ended before its keepers had the history

Found by a model, testing recoveries. An import listed its empty keepers in the opening, and returned as soon as they had woken. The operator
deleted the old folder, and the replicas were then destroyed. Seqnos 26,578 to 358,784 were on no disk, and the recovery said "nothing is lost".

The command now returns only once a majority of the new keepers lacks nothing that a replica has. [The last resort](../decisions/last-resort.md)
shares that code. The test is `field/keepers/test_imports.py`.
