# One block in five wrappings blocked every recovery

**Found by** a model, testing the keepers' guard. An intruder gave each keeper the same block under a header of another length. Every recovery ended with "its evidence is not what this replica computed". A block that was too long for a reply did the like, with "no other keeper gives it the log".

**Cause.** Equal roots were taken for equal logs, but a manifest also has the entries' lengths. And a keeper restored another's log only where rivals were known.

**Fix.** A keeper that cannot make the chosen log its own restores it from the others' files. One whose evidence differs from an opening's only in the manifest restores each source's files in turn, the holder's first, until they agree.

It does the latter only for operators. Otherwise any listed node could have every keeper drop its state, with a false hash.

**Cost.** Only in those cases: the recovery waits for the keepers to restore the state, after the new replicas have. An unattended recovery still fails on such a block.

**Test.** `field/keepers/test_wrappings.py`.
