# `cluster recover --dry-run` could start an unattended recovery

**Found by** a model, reading the code. With the replicas paused and the spares stopped, a slow dry run ended with a new identity.

**Cause.** It started the stopped spares to serve. Only the pleas of replicas that it had put on hold kept them from recovering, and those may be late or absent.

**Fix.** It starts the spares on hold too.

**Cost.** None. **Test.** `field/unattended/test_local_cluster.py`.
