# A run that did not follow on was not compared with the disks

**Found by** a model, reading a change that saved memory.

**How it showed.** Every machine was put back from an image. The archive's one run went further, but had an altered transaction or term just
where the disks ended. With `--disks-intact`, the recovery dropped the later payments and recorded no loss, although that run's last block was signed.

**Cause.** A run that was rejected left the list before the list was searched for signed ends.

**Fix.** Each run's last signed block is noted as the run is read. That of any run which is not wholly joined is a witness, whatever is wrong with the run.

**Rejected.** Reading a rejected run again. A crafted one then costs more than three times its size in memory.

**Cost.** One more signature is verified for each run that is read.

**Test.** `test_a_signed_run_that_does_not_follow_on_contradicts_the_operator`.
