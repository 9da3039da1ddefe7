# A healthy recovery gave up a site that had only spares

**Found by** a model, testing the core. With three replicas in one site, a spare in another and `sites_needed = 2`, a plain recovery lowered the number to 1, with a warning.

**Cause.** The command and the minter counted only the new replicas' sites.

**Tried, and undone.** Where the old replicas never met the number alone, a lossless recovery counted the sites of the spares that answered. It then opened only once those had joined it.
A model, attacking that, had it fail behind its fence with a spare that was cut off from the replicas, or had missed a change of the operators. That was worse than a warning.
The look would first have to show that a spare can join.

**Test.** `field/recovery/test_recovery_sites.py`, which is expected to fail.

**Also open.** The same model saw a recovery fence three replicas and then refuse, since one reached the operator but not its peers. The look does not ask whether the machines
reach each other. No fix was tried, and a test there is expected to fail.
