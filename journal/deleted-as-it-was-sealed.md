# A segment that was deleted as it was sealed stopped its replica

**Found by** a model, testing the core.

**How it showed.** Sealed segments were deleted under a running leader. Now and then it exited with `io_error`, where it should fetch them again.

**Cause.** Just after the rename, the sealer asked the disk for the file's length, and took any error for a failed disk.

**Fix.** It uses the length that it wrote. The missing file is then found and fetched like any other. It costs nothing.

**Test.** `test_a_segment_that_is_deleted_as_it_is_sealed_comes_back`, in `field/test_disks_in_place.py`.
