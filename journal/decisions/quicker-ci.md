# CI took 45 minutes, and mostly waited

Eight workers ran the process tests and kept about four of 32 cores busy. The lints, the Rust tests, the demo and the checkers each waited
for the one before, and the earlier releases were built in every run.

| tried | result |
| --- | --- |
| Keep the earlier releases' builds, and build them in one folder | the first takes 1,400 s of processor time, and the next three 820, 640 and 390; a later run, none |
| Everything at once after the build, with 32 workers | beside other builds, the load passed 500. Two checkers failed for want of progress, in one since a refill runs at a low priority |
| Three stages: build and lint; all tests, with 24 workers; the checkers (chosen) | each stage fills the machine, and only the tests share it with the simulation |

Two runs of pytest on one machine also deleted each other's folders, under `tmp_path_retention_policy = none`. It is now `failed`.

Of the tests that were known to race, one showed a [timer that halted a bank](../../field/following/test_slow_openings.py), and one went with the
old `pay`. A third, on an abandoned line of identities, failed 2 of 44 runs under load. One cause is mended: the line was traced only through
sealed segments. It failed once more afterwards, so there is another. A search of the archive that begins before enough disks have reported is
the suspect. The fourth, on a bank that called a cut-off node, passed 20 of 20.

## With keepers in every rig, it passed 90 minutes

Twice the processes synced on one disk, and the load passed 300. Tests then failed for want of time, each after its 90 s.

| found | change | result |
| --- | --- | --- |
| A field test takes about 5 s of processor time and 10 s of waiting. | Their folders are in memory. Power losses keep their own file systems, and the demo and the upgrade under load keep the disk. | With the next change, 2,292 tests took 22 minutes beside eight builds, at a load of 250 to 330, and none failed for want of time. The two were not tried apart. |
| Slow links were hundreds of threads in the test's interpreter. | A process for each link. Raising the threads' priority had not helped. | The two tests that had failed under load passed. |
| The simulation ran up to 32 seeds for each of 32 stories at once. Together those idle threads outweighed a refill at a low priority. | One seed to a core in each process. | Not timed. |
| The allocator took 15% of the simulation. | mimalloc, as in the program, and optimisation level 2 in CI. | The simulation's processor time fell from 7,100 s, on a busier machine, to 5,200. |
| The checkers wait for 11 minutes, after everything else. | They run first, beside the other builds. | They ended 13 minutes after the start, with the builds. |
