# A keeper that could not load its ledger gave a recovery nothing

**Found by** a model, testing recoveries. The last keeper had one flipped bit in its last entry. `recover --without-keepers` took an old backup, and kept 316 of 2,323 sealed seqnos.

**Cause.** A keeper was a source only if it had reported its end. It also let the new machines read only once it had loaded its ledger.

**Fix.** A keeper lets an operator's machines read whatever it answers to his look. The command has one machine merge the files of every keeper that runs and cannot report.
Histories are compared with the keepers' segments at hand too. Without those, the keeper's history was taken for a possible clone of the backup's.

**Beside old images.** If enough replicas' disks counted, nothing was searched. With an old image of every replica, a recovery kept 317 seqnos where the keeper had sealed 1,820. Such a keeper now
starts a search in that case too, and the disks are taken only if it shows no more than they hold.

**Cost.** One merge more in a recovery without keepers, if a keeper is damaged or empty. **Test.** `field/keepers/test_unloaded_keepers.py`.
