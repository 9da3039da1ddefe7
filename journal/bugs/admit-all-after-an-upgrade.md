# `mirror admit --all` took back a mirror that 0.4.0 had revoked

**Found by** a model, testing the operator's tools.

**How it showed.** A mirror was revoked under 0.4.0. After the upgrade, `--all` from an older copy of the folder admitted it again.

**Cause.** It asked the ledger which nodes were removed, but not whether that list is complete.

**Fix.** Where it is not, `--all` refuses any mirror that is not listed, and prints the names.

**Cost.** On an upgraded ledger, new mirrors are admitted by name.

**Test.** `field/membership/test_older_folders.py`.
