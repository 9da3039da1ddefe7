# A healthy recovery gave up a site that had only spares

**Found by** a model, testing the core. With three replicas in one site, a spare in another and `sites_needed = 2`, a plain recovery lowered the number to 1, with a warning.

**Cause.** The command and the minter counted only the new replicas' sites.

**Fix.** Where the old replicas never met the number alone, a lossless recovery counts the sites of the spares that run and stay listed. With a loss, or a machine on
release 0.3.0, it lowers the number and warns as before.

**Cost.** Such a recovery opens only once those spares have joined it.

**Test.** `field/test_recovery_sites.py`.

**Not fixed.** The same model saw a recovery fence three replicas and then refuse, since one reached the operator but not its peers. The look does not ask whether the machines
reach each other. No fix was tried, and a test there is expected to fail.
