# A segment that was deleted as it was sealed stopped its replica

**Found by** a model, testing the core.

**How it showed.** Sealed segments were deleted under a running leader. Now and then it exited with `io_error`, where it should fetch them again.

**Cause.** Just after the rename, the sealer asked the disk for the file's length, and took any error for a failed disk.

**Fix.** It uses the length that it wrote. The missing file is then found and fetched like any other. It costs nothing.

**Test.** `test_a_segment_that_is_deleted_as_it_is_sealed_comes_back`, in `field/rollbacks/test_disks_in_place.py`.

## Its repair raised no alarm

**Found by** the checker, on a machine with a load of 300: it deleted a segment, and no alarm followed.

**Cause.** A replica reads back each segment that it has sealed. If that failed, it only left the segment uncounted, and then fetched it as one that it had never had. The operator did not learn that the disk had lost a file.

**Fix.** Such a segment counts as damaged, so its repair raises the usual alarm. It costs nothing.

**Test.** The same test now requires the alarm, and failed without this fix.
