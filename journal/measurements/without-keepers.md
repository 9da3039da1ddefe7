# A disaster without keepers

These figures are of release 0.3.0, on separate machines. Mirrors have since been rebuilt, and the figures that involve them have not been
measured again. [With keepers](earlier-figures-disaster.md) no disaster here loses a payment.

Seconds from the operator's first command, the dry run, through two scripted approvals, to the first payment of the last
of 14 banks. The banks hold only the old certificate, and nobody acts at a bank or a mirror.

| disaster | worst | each run | target | acknowledged payments lost | banks that halted |
| --- | --- | --- | --- | --- | --- |
| the large site is lost, and one more replica | **1.79** | 1.64, 1.57, 1.79 | 2 | 0 | 0 |
| two sites are lost | **1.76** | 1.29, 1.23, 1.76 | 2 | 0 | 0 |
| all seven replicas are lost | **1.30** | 1.25, 1.30, 1.22 | 2 | 0 | 0 |
| replicas and spares are lost; five empty machines, 204 GB in the archive with its oldest snapshot, and the mirrors | **6.14** | 5.53, 6.14, 5.89 | 5, **missed** | 200, 450 and 320, which no mirror had | 12, 13 and 13 |

In the first three, every voter was open before the first payment, and just afterwards a statement from before the disaster took 0.44 to 1.11 s.
The dry run took 0.3 to 0.7 s, of which 250 ms was the wait for dark machines. That wait is now 2 s, so the first three miss their target. The dry run and the recovery both search the archive, so **a slow archive
slows a recovery that accepts a loss**.

The last row is until the last bank that did not halt, and the dry run had named exactly those that did. There the dry run takes 2.3 to 2.9 s, most of it
to fetch and verify a mirror's log; the recovery's own search takes 1.2 to 1.3 s, and the restore 1.0 to 1.2.

## What `sites_needed` buys

Two sites are lost, either at once, or 3 s after they were cut off from the other nodes but not from the banks. The first command comes 2 s later.
Latencies are of the seconds before each loss, in milliseconds, from the best run to the worst. The runs with 1 have four mirrors.

| `sites_needed` | loss | runs | payments lost | p50 | p99 | seconds until the last bank pays |
| --- | --- | --- | --- | --- | --- | --- |
| 3, the default with four sites | at once | 20 | 0 | 18 to 23 | 25 to 55 | 1.02 to 1.53 |
| 3 | cut off first | 20 | 0 | 18 to 24 | 28 to 44, and 113 once | 0.98 to 2.09 |
| 1 | at once | 20 | 0 | 12 to 26 | 18 to 110 | 0.86 to 1.19 |
| 1 | cut off first | 19 | 84,190 to 90,310 in each | | | all 14 halt |

With 1, even a sudden loss can cost payments: it did in [one earlier run of 24](disasters-measured.md#the-default).

## After a power cut

Every replica and spare loses power, and with it all unsynced writes. Two replicas stay dark, the others start with `--hold`, and the
recovery takes two spares. The old replicas sign this one. The last bank paid 2.45, 2.34 and 2.21 s after the dry run began, and within 0.3 s of the
command's end. Every payment was in the ledger once.

## 500 mirrors

Two sites are lost, with 500 mirrors of one core each. All were current 3.0 s after the opening, against a target of 5. The last bank paid
after 5.2 s, and nothing was lost. This is a single run.

## Method

Sites of 3, 2 and 2 replicas are 4 ms apart for the first two, and otherwise 12 ms. A fourth has five spares and an S3 archive. The banks are beside the
first, and 20 mirrors of one core beside the third; neither is lost with it. There are 10 million Zipf-skewed accounts, `sites_needed = 3`, and
`banks_follow = "approved"` with two of three operators. The banks offer 30,000 payments a second throughout, in batches of 10. Lost machines drop
all packets, from 10 s before the first command, or 14 s for the last row. Unless a bank has halted, every payment is read back afterwards.

The machines are like [those for reopening](earlier-figures-reopen.md#method). The two tables are of commit 9a328e0, but for the large site and the runs with 1, which are of 6eed21d. The power cut and the 500 mirrors were
measured [earlier in that release](disasters-measured.md), with two dry runs and a slower search.

```
kedge bench payments --dir office --accounts 10000000 --seconds 1
kedge bench disaster --dir office --accounts 10000000 --batch 10 --before 60 -- ./operator.sh
```

`operator.sh` is the [runbook's](../../docs/operator/disaster.md) dry run with its plan, two approvals and `recover --approved`.
