# The round trips of a recovery

## The problem

At 30 ms, release 0.4.0 took about 23 round trips until the last bank paid, and a third of a near recovery was fixed waits for dark
machines. An unattended one has 1 s after `recover_after` for everything, the banks' following included.

## The roofline

With the runner and a majority of the seats in one site, only messages to the keepers must cross regions.

| step | trips | syncs in turn | why safety needs it |
| --- | --- | --- | --- |
| the reports arrive | 0.5 | | |
| fence the keepers | 1 | 1 | the log's end is not known before |
| fence, restore, mint, install | local | 3 | keepers sign only for a key that enough seats hold |
| record | 1 | 2 | one successor only |
| the keepers go on; the leader checks their ends | 1 | 1 | signatures are shown only once the record is final |
| the first release | 1 | 2 | |

That is 4.5 trips, or 135 ms, and nine syncs. Surviving replicas in another site add a trip for the look and one for their fence: 195 ms.

## What each change gains

Measured in the simulation's virtual time, because the shared machine was too busy to time anything. Seven replicas, five spares and five
keepers; about 32 ms between places; a handshake of two trips; syncs of about 1 ms. Five replicas go dark. Each change was switched off alone by a
temporary patch. Cells are the median of five seeds, in milliseconds until the first replica is open. "By hand" counts the dry run and the run.

| | unattended | the same, every spare in a place of its own | by hand |
| --- | --- | --- | --- |
| **with all of them** | **1,220** | **1,460** | **540** |
| nodes keep calling each other, so nobody waits for dark machines | 220 | 180 | 234 |
| the links that they know are not tried again | 70 | 100 | 196 |
| the run uses those open connections | 110 | 130 | |
| the seats connect to each other and the keepers while they restore | 60 | 70 | 70 |
| the keepers' signatures travel with the anchor, not before it | 10 | 30 | 30 |
| the restore follows the fence unasked | 10 | 30 | |
| a new epoch's votes follow their permits unasked | 20 | 100 | 0 |
| a report of silence carries its keeper's look | none | 50 | |
| with none of them | 1,640 | 1,980 | 1,030 |

Seeds spread over 100 ms unattended, so gains below 30 are within the noise. With all seven replicas dark the figure is 1,160.
Silence counts from the leader's last majority, a little before the failure, so both are within two trips of the roofline.

Keepers also write the sealed copy of their last segment while the seats restore, and no longer in the record. That grows with the segment, and
was not measured.

One run of `kedge bench regions two-regions --round-trip 30`, at 30,000 payments a second on a quiet machine, began to recover at 0.97 s,
was open at 1.45 s, and had its last Rust bank pay at 1.89 s. So real disks and load add about 0.2 s to the simulation's figure.

## What was left

- Checking the keepers' ends beside a new leader's first commit gained 0 to 30 ms. It would change every election, so it was dropped.
- The seats fetch the key from the minter, which is a trip of its own when they are far apart. Sending it ahead would give it to nodes before they have checked the opening.
- One seed by hand took 868 ms. Its leader survived, so its followers still heard it and had not been calling each other. With `recover_after` they always do.
- A run could reuse what its dry run found. People take minutes to approve, so that would only have helped benchmarks.
