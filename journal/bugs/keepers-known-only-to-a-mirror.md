# A recovery never heard of keepers that had just been added

**Found by** a model, testing upgrades. Keepers were added, and the replicas were lost before the recovery that puts keepers in the certificate. With the backup and the
operator's folder from before, the recovery kept 1,500 of 4,000 payments. Five running keepers held them all.

**Cause.** The mirror had dropped its ledger on seeing the list of keepers, and the recovery did not look for a list in what mirrors show.

**Fix.** If the disks do not suffice, it does, and begins again through those keepers. The list must verify from the certificate. Enough disks are not overruled, since a mirror may lie.

**What is left.** With no mirror, spare, archive or file that knows of them, nothing can find the keepers.

**Cost.** None. **Test.** `field/recovery/test_what_the_folder_lacks.py`.
