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
