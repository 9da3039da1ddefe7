# A recovery without keepers left lost replicas listed

**Found by** a model, testing the operator's tools.

**How it showed.** After an unattended recovery, the keepers were lost too. `recover --without-keepers` kept the lost replicas as spares, and one that returned got the new payments.

**Cause.** Only the chosen keeper's report said that the identity was made unattended.

**Fix.** A recovery that gives up the keepers assumes that of any identity but the first, and so removes the spares that do not answer. The replicas' notes could often tell, but not once those machines are lost too.

**Cost.** A spare that is merely off during such a recovery must be added again. The dry run names it.

**Test.** `field/unattended/test_after_ransomware.py`.
