# A test's import made the Python client believe any node

**Found by** CI, in which three tests of old certificates failed. Each passed alone.

**Cause.** The checker lets its own clients believe nodes of 0.1.0, and did so when a module was imported. A new unit test imported that module, so every process that collected the whole suite had the laxer client. The product was not at fault.

**Fix.** The checker does it where it makes a client.

**Cost.** None.

**Tests.** `python/tests/test_upgrade.py` and `test_a_revoked_mirror_is_not_believed_under_a_certificate_from_0_1_0`, run together with `checker/tests`.
