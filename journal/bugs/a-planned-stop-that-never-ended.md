# A planned stop that never ended

With three of seven replicas down, two more were restarted cleanly. They could not rejoin, and no recovery started. To the keepers, a
clean stop that leaves no majority is a stop of the whole service, and only a leader's sign of life ended that.

Now it also ends once every replica that announced its stop has run again. The first mend passed 20 runs with its files in memory, and
then failed on a real disk. The replica was back within 10 ms, while four of five keepers were still syncing the note of its stop. So a
keeper looks again after that sync. With files on a disk, 60 runs of 60 passed.

Repeats in memory hide the races that need a slow sync.
