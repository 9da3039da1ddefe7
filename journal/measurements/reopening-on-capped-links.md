# Where the time goes in a reopening onto empty machines

One quiet virtual machine, 32 cores of AMD EPYC and one disk, runs every node and bank. Links carry 125 MB/s, 30 ms apart. Two keepers are down, the banks send 30,000 payments a second with
random ids, and the operators name the oldest snapshot, 25 recoveries back. Each column is **one run**. This is not the full size: setting up 50 million accounts took longer than the run was given.

```sh
kedge bench regions every-machine --with keepers-down --round-trip 30 --seconds 3 --afterwards 3 --link 125 --accounts 1000000 --history 400MB
kedge bench regions every-machine --with keepers-down --round-trip 30 --seconds 3 --afterwards 3 --link 125 --accounts 10000000 --history 1800MB --disk-budget 500MB
```

The limit is 19 bytes an account through one link. Every 50 ms a machine counts as receiving if its link is half full, else as computing if it uses half a core, else as on disk if a thread
waits for one, and else as waiting. "Before" and "after" are of [the new fetch](../decisions/one-fetch.md). Neither could yet ask a keeper about ids.

| | 1 million, before | after | 10 million, before | after |
| --- | --- | --- | --- | --- |
| the limit, s | 0.15 | 0.15 | 1.52 | 1.52 |
| first command to the last bank, s | 8.82 | 5.42 | 35.57 | 18.43 |
| last approval to the last bank, s | 2.65 | 2.68 | 8.13 | 10.96 |
| **first command to a state:** half, 90%, last | 5.81, 5.84, 6.12 | 2.62, 2.66, 2.70 | 26.96, 27.38, 27.39 | 7.31, 7.34, 7.43 |
| receiving, computing, on disk, waiting, % | 7, 8, 0, 84 | 11, 19, 0, 69 | 2, 7, 0, 92 | 27, 27, 0, 45 |
| **last approval to the opening:** half, 90%, last | 1.58, 1.60, 1.60 | 1.74, 1.77, 1.77 | 1.62, 1.76, 1.76 | 2.03, 2.12, 2.13 |
| receiving, computing, on disk, waiting, % | 0, 53, 1, 46 | 0, 46, 5, 49 | 0, 60, 1, 39 | 0, 60, 5, 35 |
| its look, restore and open steps, s | 0.43, 0.47, 0.43 | 0.43, 0.58, 0.47 | 0.44, 0.45, 0.52 | 0.43, 0.63, 0.76 |
| **first opening to the last bank,** s | 1.09 | 0.97 | 6.51 | 8.93 |
| a machine's memory at most while it restores, MiB | 260 | 322 | 1,326 | 1,406 |

No phase has a tail among the machines: the last is within 0.3 s of the 90%, and waits for the same sources. The last bank is a busy Python one, 0.7 to 0.9 s after the others, at 1 million.

## With ids asked of a keeper

One more run at 10 million, of commit 94fe6bcb, on another such machine. The last bank paid **9.53 s** after the first command, six times the limit, and **2.55 s** after the last approval.

| phase | half, 90%, last, s | receiving, computing, on disk, waiting, % |
| --- | --- | --- |
| first command to a state | 6.89, 6.90, 6.94 | 30, 27, 0, 43 |
| last approval to the opening: look 0.42, restore 0.41, open 0.66 | 1.80, 1.88, 1.96 | 0, 63, 0, 37 |

The last bank paid 0.82 s after the first opening, and latency was normal 3.2 s later. A machine received 291 MB and held 1,419 MiB at most. The archive sent 416 MB, which takes its link 3.3 s.

## What stands in the way

- About 2 s pass before a restore begins, by its log line: the look, which waits for the dark machines, new connections, and an open segment of 50 MB.
- With a disk budget, only the archive has the old segments. Its one link then feeds all seven, and the state takes 24 bytes an account with the rotation's deltas.
- The approved run looks again, and executes the open segment.
- A restore peaks at over twice the 640 MB that 10 million accounts need at rest. This was not profiled.

## Beside 0.5.0, on links with no cap

0.5.0's benchmark cannot cap links, and reads its archive from a folder, while the new one reaches it over a link. So this comparison is against the new code.
d98ae15e and 58719564 ran in turn, with 1 million accounts, `--round-trip 30 --seconds 3`, and `--with keepers-down` for the first two rows. Every run passed its audit.
The host was busy: the machine waited 373, 165 and 39 processor seconds in 0.5.0's runs, and 175, 139 and 1 in the others.

| seconds until the last bank pays | 0.5.0 | 58719564 |
| --- | --- | --- |
| `every-machine`, from the first command | 9.48, 4.95, 5.42 | 4.40, 4.66, 4.15 |
| `every-machine`, from the last approval | 7.57, 3.10, 3.45 | 2.14, 2.25, 1.94 |
| `two-regions`, from the failure | 3.94, 2.09, 2.15 | 2.85, 3.26, 2.16 |

The last row's median is worse. Three runs on such a host do not show whether the code is the cause.
