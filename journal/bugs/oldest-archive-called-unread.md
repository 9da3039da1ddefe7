# A recovery refused the sound archive of 0.1.0

**Found by** a model, testing the operator's tools.

**How it showed.** A recovery died under 0.1.0, and the nodes were upgraded. The next was refused with `archive_unread`.

**Cause.** 0.1.0 wrote no marker, and only an open replica writes one.

**Fix.** While the ledger still ends in format 1, an archive needs no marker if the head of one of its first segments names that ledger. A marker says no more. An empty place is still refused, since it looks like a missing mount.

**Cost.** None.

**Test.** `field/upgrades/test_recovery_in_mid_upgrade.py`.
