# `apply` never revoked a mirror whose URL another had taken

**Found by** a model, testing the operator's tools.

**How it showed.** A mirror was replaced under a new name at the same URL. `kedge apply` said that the service matched, and the old key went on reading payments. For a replica or spare, it refused instead, calling the files out of date.

**Cause.** `init --add` dropped the old mirror from `operator.toml`, so it passed for one that was admitted with `--file`. And `apply` did not look under `[[removed]]`.

**Fix.** `init --add` files the mirror as removed. `apply` revokes a mirror that is filed so, or whose URL the file gives to another node, and counts those that it leaves. It removes any other node without a warning if both are true.

**Cost.** An older folder revokes a mirror again that a colleague has taken back.

**Test.** `test_a_node_whose_url_another_has_taken_is_removed` and the test after it, in `field/membership/test_apply.py`.
