# A key with another role failed every recovery behind its fence

**Found by** a model, testing recoveries. After the backup, an auditor's key was revoked and listed as an operator's. The dry run passed, and the run fenced the
replicas and failed with `opening_invalid`. So did one for which root had named an auditor's key or a replica's.

**Cause.** A key has one role. The opening gave it a second, and nothing looked at that before the mint.

**Fix.** Where the replicas' notes make the key an operator's, the opening first takes it from its earlier role, as the lost part did. Root's word or a seat shows no such
change, so those are refused before the fence.

**Cost.** A look carries the directory's keys. A run with `--onto` and no dry run, on machines that have no state loaded, still learns of a seat's other role only at the mint;
a rerun with other seats gets past that.

**Test.** `field/keys/test_changed_roles.py`.
