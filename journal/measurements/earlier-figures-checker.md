# Earlier figures: the checker and the simulation

Runs up to release 0.5.0.

## What the checker measured

| build | run | faults | power losses | recoveries | payments acknowledged | lost outside an accepted loss |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, before 52a48ed | seven replicas | 55 | 40 | 19 | 2,866,105 | 0 |
| the same | `--sites`, with spares, mirrors and approvals | 23 | 9 | 4 | 788,580 | 0 |
| the same | `--keepers`, with unattended recoveries | 35 | 18 | 17 | 561,008 | 0 |
| just before 0.3.0, at 6d4ee28 | a timetable on 16 virtual machines, with S3 and an upgrade from 0.1.0 | 47 | 15 | 31 | 41,360,300 | 0 |
| 0.5.0, at 872a65f | that timetable on one machine, at about 1,300 payments a second | 47 | 15 | 28 | 1,751,315 | 0 |

The first three ran on one machine, with the settings of `.ci/run`. All 30 checks held in each, except that `archive` does not run with keepers.
With 15 times more work than cores, [`progress` has failed](../decisions/black-box-checker.md#races-in-the-checkers-own-faults): a node took over 120 s to be `open`.

The last two had no keepers, and leave out `chains` and `tampering`; the last also leaves out `alarms`. The run on virtual machines averaged 31,573 payments a second for
21 minutes, outages included. It **failed** `progress` once, when the checker's reader hung in a forked process. Its two losses were accepted and made known: two payments in a cut with
`sites_needed = 2`, and the last 7.3 s when every disk was lost.

At 872a65f, the simulation ran 3,400 seeds of `random_faults`, which **misses** the goal of 10,000. One [ended in a misleading refusal](../bugs/receipts-blamed-for-silent-disks.md), and the
others held. Before 52a48ed it ran [1,255 of all kinds](../decisions/simulation.md#seeds-for-050). None lost a payment, and one stopped the
service until a recovery with `--disks-intact`, through [rival tails](../bugs/keepers-with-rival-tails.md).
