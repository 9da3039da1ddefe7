# Earlier figures: reading history and verifying chains

## After a reopen

Three empty replicas of release 0.3.0 on one shared 32-core machine open 10.5 GB and 10 million accounts with `kedge cluster up --from`, have no index, and take 30,000
payments a second. The archive is SeaweedFS, behind a proxy that adds 12 ms to each request and gives a connection 150 MB/s. `kedge bench history` times the
first four rows, and `kedge bench read` the last. This has not been run on separate machines.

| | each run, s | target |
| --- | --- | --- |
| a past balance from mid-history, the worst of three accounts | 0.21, 0.22 | 1 |
| a statement for 150,000 transactions there: with no movement; with 1,253 | 0.48, 0.67; 0.90, 1.03 | 1, **missed** once |
| the same for the busiest account, with 8,057 | 0.98, 1.12 | 1, **missed** once |
| until every replica has verified its history | 16.5, 15.0 | twice a divided replay |
| a divided replay; a plain read, divided likewise | 12.0; 5.3 | |

Once history is verified, a replica whose readers have missed the index reads the whole archive to make it.

In one run of `scripts/bench-rehearse h refill`, an emptied replica of five had its 4 GB again after 11.3 s, its restart included, while the p99 of 30,000 payments a second went
from 11.2 to 12.2 ms. Plain writes to that shared disk varied from 0.26 to 1.2 GB/s, so the target of 70% of the disk is **not shown**.

## Old transactions

One replica of release 0.2.0 on a busy 32-core AMD EPYC machine, with a `kedge synth` history of 24 recoveries in the page
cache. Seqnos are drawn from the whole ledger. A cell is the median time and the mean bytes read, in the worst of three runs.

| ledger | segments | receipt | chain | page of 1,000 | one bank's page of 1,000 |
| --- | --- | --- | --- | --- | --- |
| 200 MB | 348 | 0.7 ms, 128 kB | 0.9 ms, 246 kB | 3.0 ms, 420 kB | 7.8 ms, 2.6 MB |
| 2 GB | 3,275 | 1.9 ms, 158 kB | 2.2 ms, 279 kB | 5.6 ms, 457 kB | 10 ms, 2.5 MB |
| 2 GB | 50 | 2.4 ms, 1.1 MB | 3.1 ms, 2.1 MB | 5.5 ms, 1.4 MB | 11 ms, 6.2 MB |

## Verifying a chain

`kedge verify` of release 0.1.0 on the oldest snapshot of a `synth` history with 100 accounts, from start to exit:

| recoveries | sidecar | time |
| --- | --- | --- |
| 100 | 29 kB | 0.02 s |
| 1,000 | 290 kB | 0.06 s |
| 10,000 | 2.9 MB | 0.50 s |
