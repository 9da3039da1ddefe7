# The rig for wrong clocks left files in shared memory

**Found by** a model, repeating the field tests. Hundreds of `faketime_shm_PID` and `sem.faketime_sem_PID` had piled up in `/dev/shm`. `faketime` fails if its own id has such a file.

**Cause.** libfaketime 0.9.10 makes the pair for each process, and does not know `FAKETIME_DISABLE_SHM`. It removes them at an exit, but tests kill their nodes.

**Fix.** `clocks_off_by` notes the processes that start within its block, and removes their files as it ends.

**Cost.** None to the product.

**Test.** None of its own. Checked once: a process had both files within the block, and none after it was killed.
