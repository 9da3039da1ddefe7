# One failed read ended the watch for a notice, and an ended identity paid on

**Found by** a model, failing reads of small files. A last resort had ended an identity that the archive had never shown. Its replicas returned, and each got one EIO on the note `unseen`. They then paid beside the real service for good.

**Cause.** An unread note was taken for an empty one. That means "no ancestors", which ends the watch. The empty value could then be written over the note.

**Fix.** These notes are now read as present, absent, damaged or unread, and an unread one is never a default:

| note | after a failed read |
| --- | --- |
| `unseen`, and the notices that a replica keeps | the watch looks again; an installation fails on that node, as it does after a failed write |
| `notice-version` | a notice is not taken for lapsed, and the note is not overwritten |
| `unseated` | it is read again, and not overwritten |
| `archive-was`, `archives-left` | the upkeep waits and reads again; a recovery takes the node to have had an archive |

**Cost.** A node on which `archive-was` stays unreadable uploads and scrubs nothing, and logs why. The other replicas upload.

**Left.** A *damaged* note among these is logged and counts as none, since nothing could make it again and the service must open.

**Tests.** `field/rollbacks/test_abandoned_identities.py` and `field/keepers/test_moved_archive.py`. The notes `unseated` and `notice-version` have no test of their own.
