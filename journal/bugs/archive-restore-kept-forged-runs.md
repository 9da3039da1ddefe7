# `archive restore` took a forged run for sound

**Found by** a model, testing the operator's tools. Ransomware overwrote the runs in a locked bucket, with one byte of a payment changed or its blocks blanked, and the checksums made right. `kedge archive restore` put nothing back, and the last resort lost all 900 payments that the bucket still held.

**Cause.** A run passed if its blocks' headers were signed. Its transactions were never hashed, and one with no block passed too. A segment's delta, index and manifest needed only their checksums, and `ids/` was passed over. The search before a recovery used the same test.

**Fix.** Every version of a segment's runs is followed from the segment's start, and each block is held against its signed root. A version gives way to an older one that leads to all that it does. A segment gets the checks of a node's upkeep, which moved to `reader`, and then that of the ledger's evidence. Files in `ids/` are held against the recorded roots, and unconfirmed ends and ranges against their names. See `decisions/choosing-among-versions.md`.

**Cost.** Where any run has been changed, a recovery lists all versions in `unsealed/`, and reads that segment's runs. An untouched bucket costs what it did.

**Test.** `field/archive/test_forged_versions.py`.
