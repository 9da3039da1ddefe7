# `cluster recover` offered to lose what a stopped spare held

**Found by** a model, testing the operator's tools.

**How it showed.** After `cluster down` and the loss of the replicas' disks, it kept 1 payment of 10.

**Cause.** It started only replicas and keepers. Its dry run did not even start the keepers.

**Fix.** Both start every stopped keeper, spare and mirror, and the dry run stops them again.

**Cost.** Their start adds to the recovery's time.

**Test.** `field/recovery/test_local_clusters_lose_nothing.py`.
