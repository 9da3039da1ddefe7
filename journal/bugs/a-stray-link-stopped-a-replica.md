# A link that could not be followed kept a replica from opening

**Found by** a model, testing the fixes to unread sources.

**How it showed.** `snapshots/latest` led into a folder that the node might not enter. After a restart the replica stayed closed,
although its newest snapshot and its log were sound. Such a link in the archive raised the alarm that the archive was failing.

**Cause.** [The fix for files that dropped out of a listing](one-gateway-spoke-for-all.md) failed a folder's listing for any name whose
`stat` failed. No release had this.

**Fix.** A link that cannot be followed fails a listing only if history may lie behind its name. A node's own snapshots do not count,
since its log is what it answers for. Those of an archive or a backup do. A failed `stat` of anything but a link still fails the listing.

**Rejected.** Passing over every such link, as before, hides runs and segments from a recovery again.

**Cost.** None. A node does not report a link that it passes over.

**Tests.** `field/recovery/test_stray_links.py`.
