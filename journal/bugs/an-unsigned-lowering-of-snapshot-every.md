# An intruder can lower `snapshot_every` to 200,000

**Found by** a model, testing the keepers' guard. It is not fixed.

A leader closes a full segment by lowering the setting with no signature. It puts it back only as far as 200,000 or the segment's size, so keepers must take that from an intruder too. More snapshots are then written, and nothing is lost.

Keepers cannot demand the old value yet, since a leader of 0.6.0 does not restore it, and refusing its block would stop every payment. Allowing it only for a full segment would not help, since he can fill one. It needs a format in which a block closes its segment without changing a setting.

**Test.** `test_he_changes_no_setting`, which is expected to fail.
