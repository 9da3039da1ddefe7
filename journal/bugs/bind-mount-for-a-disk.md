# A bind mount passed for the missing disk

**Found by** a model, attacking the fix that made a node notice a missing bind mount.

**How it showed.** A node's data had a disk of its own, which failed to mount. Its folder was bound onto itself, as systemd does for
`ReadWritePaths`. The node started as if emptied, and filled the system's disk. 0.3.0 refused.

**Cause.** That fix counted any mount at the noted path.

**Fix.** The note says whether the mount was a device's, and only a device stands for one. A note of 0.3.0 was always a device's.

**Cost.** None.

**Test.** `field/rollbacks/test_bound_folders.py`, with `mount --bind` rather than systemd itself.
