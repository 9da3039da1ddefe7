# The operator's files lost updates

**Found by** a model, testing the operator's tools.

**How it showed.** Two `init --add` at once both succeeded, and left a node out of `operator.toml`. And after `policy --credit-cap` in a folder whose `cluster.toml` had no caps, the next `apply` took the other caps off.

**Cause.** Commands read and rewrote the files with no lock. A file that lists caps lists them all, but only the changed one was written.

**Fix.** Every rewrite holds `operator.lock`. The folder's own lock would not do, since clients wait for it. A file's first cap comes with all the ledger's others.

**Cost.** One more read for `policy --credit-cap`.

**Test.** `field/membership/test_older_folders.py`.
