# Machines that were prepared in a disaster got no archive

**Found by** a model, testing the operator's tools. With only the copy of `office/`, or with a new file of `[[replicas]]`, the recovery kept 700 of 1,700 archived payments. No command spoke of an archive.

**Cause.** Only `cluster.toml`, which lies outside that folder, named the archive, and only a file of spares inherited it. A recovery missed an archive only if some machine had it set.

**Fix.** `operator.toml` names the archive, and every new machine inherits it. While either file names one and no machine has any, a recovery offers no loss without `--without-archive`.

**What is left.** The ledger does not record the archive. One that was moved, or first set, on the nodes alone is still missed. The manual now has the operator change his
files too, which is no fix. That needs a mark that the nodes leave in the old place, and was not attempted.

**Cost.** Release 0.4.0 cannot read an `operator.toml` with the new setting. **Test.** `field/recovery/test_what_the_folder_lacks.py`, which also shows what is left.
