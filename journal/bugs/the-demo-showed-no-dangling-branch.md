# The demo ignored "0 identities"

**Found by** a model, running the demo.

**Cause.** The count is of the branches on the disk of the one replica that reports. With 3 or 4 recoveries it was 1. Over 24, the demo empties
disks again and again, and the branches went with them. Nothing checked the number, so the demo passed without showing what it claimed.

**Fix.** The demo keeps each killed recovery's opening as it keeps the first snapshot, and puts them all back on every replica. It fails unless each
of its last three recoveries meets exactly those branches.
