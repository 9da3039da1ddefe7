# A drill passed a backup whose segments or ids had rotted

**Found by** two models, testing the operator's tools.

**How it showed.** Rot in a segment that the restore skips passed the drill. Under a disk budget, so did a rotted or missing `ids/`, which no refresh
mended. The restored service then gave 503 to any new id but a UUIDv7.

**Cause.** The drill read only what a restore needs. A refresh compared the files of `ids/` by name and length.

**Fix.** The drill reads every sealed segment of a backup that has `contents`. Where history has a gap, it follows the lists of ids back from the manifest, and needs a
sound run or segment for each. A refresh checks each part against its header, and compares each header with the replica's.

**Limit.** Other folders, such as a node's own, still need `audit`.

**Cost.** The drill of a backup reads all of it.

**Tests.** `field/backups/test_cut_copies.py`.
