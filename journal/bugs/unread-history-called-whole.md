# A recovery called unread history whole

**Found by** a model, testing recoveries. **How it showed.** The only copy of a sealed segment was empty or damaged, and the verdict was `nothing is lost`.

**Cause.** The survey went by the segments' names.

**Fix.** A keeper answers by what its upkeep has verified. Every node reads up to 64 MiB of the rest, and neither an empty file nor another ledger's counts. If anything is left that only has a name, the verdict says that not all was read.

**Cost.** Up to 64 MiB of reads on each node that is asked, in a dry run and once payments flow. Damage since a keeper's last scrub is not seen. **Test.** `field/keepers/test_missing_history.py`.
