# Keepers that were only off revived an identity that the last resort had ended

Found by two models, testing the last resort. The old keepers came back, and knew nothing of it.

| who recovered through them | why it went ahead | now |
| --- | --- | --- |
| the old replicas, with `recover_after` | an unattended run heeded neither a node's record of the successor nor the notice that had stopped it | such a node neither runs one nor takes a mandate. One that has not been open since it started looks for the notice first |
| an operator, with `--identity` | a recovery through keepers never looked at the successors in the operator's folder | it refuses, or fences one that never opened |
| an operator, with an old copy of his folder | nor at the one that the replicas had recorded | it refuses if that one is seen to have opened, or most replicas have its record and it is out of sight |

Each left two services that took payments. The tests are `field/unattended/test_after_the_last_resort.py` and `field/rollbacks/test_abandoned_identities.py`.
