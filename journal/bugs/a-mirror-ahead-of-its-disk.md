# Nothing showed that a mirror was ahead of its disk

**Found by** `test_a_mirror_keeps_up_with_the_shortest_segments`, which failed once: the mirror showed every payment, and its log lacked the last ones.

**Cause.** A mirror answers without a disk that has kept it waiting for 5 seconds. With a segment for each payment, a busy disk
does. The test took an answer for the content of the disk, and stopped the mirror. With the mirror's syncs alone delayed, it failed 3 times of 3.
With every node's delayed, it passed 10 times of 10, since payments slow down too.

**Wrong guess.** That `Tail::read` lost its place when a segment was sealed under it.

**Fix.** A mirror's status gives `unsynced`, as a replica's does, and tests wait for that before they look at its disk.
