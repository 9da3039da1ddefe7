# Earlier figures: reopening

These figures are of release 0.3.0 and earlier, which had no keepers or ids. [A disaster](earlier-figures-disaster.md) has those of 0.5.0.

Seconds from the recover command to the first acknowledged payment, on separate machines, with cold caches. There are 10 million accounts, and
every snapshot but the oldest is gone, with all sidecars. The four rows were run in turn, three times; 0.3.0 is commit 9a328e0.

| release | ledger | worst | each run | the restore alone | one replica reads |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 204 GB | **2.55** | 2.45, 2.36, 2.55 | 1.6 to 1.7 | 232 MB |
| 0.3.0 | 8.4 GB | 1.86 | 1.85, 1.86, 1.82 | 1.3 | 172 MB |
| 0.2.0 | 8.7 GB | 2.98 | 2.72, 2.65, 2.98 | 2.2 to 2.4 | 432 MB |
| 0.1.0 | as many transactions | 5.18 | 5.18, 5.17, 5.14 | | 497 MB |

The target of 2.5 s is **missed** in one run of three. 0.1.0 carried no load, and its time ends with one `kedge pay`.

A **full replay** of 204 GB, which the replicas [divide](../decisions/divided-replay.md), took 277 s in a single run, earlier in that release. That is without the read of the whole ledger that `recover --full-replay` makes before its fence.
See also [restores on one machine](earlier-figures-replay.md), and what [the number of segments](earlier-figures-scale.md) costs.

## Method

Seven replicas have 4 cores each, and the operator and the banks share a machine of 8. The archive is one SeaweedFS 4.18
bucket on twelve machines of 2 cores. All are AMD EPYC virtual machines on shared hosts, at least 2 ms apart and joined by
tunnels that use their cores, so speeds vary from run to run, and processors by up to a factor of 2 between machines.

Each row has its own history, in its release's format: 660 or 34 million transactions on Zipf-skewed accounts, with
24 recoveries and 6 crashed ones.

```
export AWS_ENDPOINT=http://s3-1:8333,http://s3-2:8333,...   # and the keys
kedge synth --dir h --size 196GB --accounts 10000000 --recoveries 24 --crashed 6 \
    --snapshots ends --archive s3://kedge/h
kedge init --config cluster.toml --dir op                   # with archive and disk_budget set
kedge node --config node.toml --hold --from h/data          # on each replica, with an empty data/
kedge bench disaster --dir op --batch 10 -- \
    kedge recover --json --config op/operator.toml --import cluster.toml --identity h/service.pem
```

The node processes are running when the clock starts, but have restored nothing. Page caches are dropped on the replicas,
and on the archive's machines wherever the archive is read. The banks offer 30,000 payments a second throughout, and each
payment is read back once afterwards.

The state's digest is compared with the one that `synth` printed. `scripts/bench-rehearse` times a drill.

## On one machine

`kedge bench reopen --from oldest`, on 2 GB and a million accounts in each commit's own format, in turn, on a busy 32-core machine.

| | each run, s |
| --- | --- |
| baf3181, the first that ran a cluster | **1.95**, 1.87, 1.24 |
| 0.1.0 | **1.55**, 1.30, 1.53 |
| 0.3.0 | **1.22**, 1.09, 1.10 |

## At 3 TB

This is a projection. A reopen reads one rotation of [slices](../../docs/formats/slices.md), whose size follows the number of
accounts and not the ledger's length, so these times should hold for 10 million accounts. A full replay grows with the ledger, to about 70 minutes.
