# Figures on separate machines, before 0.3.0

The manual keeps one current table for each question. These are the runs behind the earlier ones, as they were written:
reopening and following on 0.2.0, and storms just before 0.1.0.

## Reopening

Seconds from the recover command to the first acknowledged payment, on separate machines.
[Scale](earlier-figures-scale.md) shows what the number of segments costs on one.

### Results

"Oldest" means that every other snapshot, the archive's too, and all sidecars are gone. Bytes and reads are one replica's.

| case | worst | each run | target | bytes | reads |
| --- | --- | --- | --- | --- | --- |
| 204 GB, oldest snapshot | **4.67** | 4.67, 3.64, 3.89 | 5 | 492 MB | 1,108 |
| the same, with the archive 20 ms away | **4.14** | 3.72, 3.71, 4.14 | 5 | 492 MB | 1,108 |
| 70,000 segments, oldest | **0.89** | 0.71, 0.89, 0.66 | 5 | 42 MB | 831 |
| 70,000 segments, newest | **0.50** | 0.50, 0.50, 0.49 | 2 | 45 MB | 309 |
| 204 GB, newest, three sites with one dark | **2.05** | 2.05, 1.90, 1.78 | 2, **missed** | 480 MB | 1,252 |
| that, retiring the key while payments flow: the gap that banks see | **0.78** | 0.78, 0.49, 0.53 | 1 | 0 | 0 |
| that, restarting by itself after every replica has died | **2.52** | 2.52, 1.72, 2.27 | 3 | | |
| 204 GB, seven empty machines, only the archive and the certificate | **6.94** | 4.36, 6.94, 3.09 | 8 | 493 MB | 2,506 |

In every run the banks were back at 30,000 payments a second within 2 s of the first, and the last of the 14 had paid
within 0.15 s of it. Reads include those that miss on the replica's own disk. The replicas share their reads of the
archive, so it serves those bytes once and not seven times.

A **full replay** of the 204 GB, which the replicas [divide](../decisions/divided-replay.md), took 206 s in a single run.
Each replica read 26 to 37 GB, and the state had the same digest.

### Where the time goes

Seconds in each case's worst run.

| step | 204 GB, oldest | three sites, newest | seven empty machines | what it does |
| --- | --- | --- | --- | --- |
| look | 0.26 | 0.29 | 1.37 | Connects, and reads each log. With no disk, it finds the log in the archive. |
| fence | 0.04 | 0.04 | 1.38 | Ends the old identity. With no disk, it finds the log again. |
| restore | 3.85 | 1.29 | 3.81 | Fetches, hashes and indexes the state, and executes the open segment. |
| mint | 0.33 | 0.09 | 0.26 | Makes the identity, and stores the old one's end: a synced copy of up to 50 MB. |
| record, publish, open | 0.13 | 0.24 | 0.10 | Signs the succession, and elects a leader. |

The limits of these machines, for the first case:

| resource | needed | available | least time |
| --- | --- | --- | --- |
| a replica's link | 440 MB | about 550 MB/s | 0.8 s |
| the archive's busiest machine | 240 MB | about 170 MB/s | 1.4 s |
| a replica's processors: hashing, decoding and indexing | 1.9 core-seconds | 4 cores | |
| the tunnel that carries its traffic | 2.5 core-seconds | | |
| first touching 0.96 GB of memory, at up to 6 ms a megabyte | up to 5.8 core-seconds | | 1.1 to 2.6 s for the three |

So the restore, at 2.7 to 3.9 s, is bound by the processors, and mostly by what a new page costs in these virtual machines.

### Method

Seven replicas have 4 cores each, and the operator and the banks share a machine of 8. The archive is one SeaweedFS 4.18
bucket on twelve machines of 2 cores. All are AMD EPYC virtual machines on shared hosts, at least 2 ms apart and joined by
tunnels that use their cores, so speeds vary from run to run, and processors by up to a factor of 2 between machines.

Both histories have 24 recoveries and 6 crashed ones. The large one has 660 million transactions on 10 million Zipf-skewed
accounts, and an open segment of 50 MB. The other is 6.1 GB, with a million accounts and `--snapshot-every 200`.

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

| cases | how they differ | the state is checked against |
| --- | --- | --- |
| the first four | As above. Each replica has a snapshot and the open segment, and no sealed segment. | the digest that `synth` printed |
| three sites | The imported service, on its own disks, in sites of 3, 2 and 2 replicas that are 4 and 12 ms apart. The nearer small site drops all packets. Each bank holds only the old certificate. Replicas are killed with `SIGKILL`, and for the recovery start with `--hold`. | a `rehearse` of one disk beforehand; for the other two cases, the payments that are read back |
| seven empty machines | Data and service keys are deleted, and the command has `--accept-loss-after`. | a `rehearse` of the archive beforehand |

On one machine, `kedge bench reopen` times a local cluster, and `scripts/bench-rehearse` a drill.

### At 3 TB

This is a projection. A reopen reads one rotation of [slices](../../docs/formats/slices.md), whose size follows the number of
accounts and not the ledger's length, so the times above should hold for 10 million accounts. With 50 million it reads about
[five times as much](earlier-figures-snapshots.md). A full replay grows with the ledger, to about 50 minutes.

## Following a recovery

How soon banks and mirrors are back after a disaster, when each holds only the old certificate and nobody
but the operators does anything.

| aim | result | |
| --- | --- | --- |
| all 14 banks pay again within 1 s of the opening, each payment once | 0.29 to 0.78 s, in six runs | met |
| 500 mirrors are current within 5 s of the opening | 26 to 37 s onto spares; 9.9 s after a plain power loss | **missed** |
| the replicas stay within their seeding budget | at most 7.6 MB of pieces, of about 900 MB allowed | met |

### Method

Virtual machines on shared hosts: seven replicas and twelve waiting spares of 4 cores, one client of 8, and
one core for each of 500 mirrors. Traffic passes through tunnels that use the machines' own cores, and
processors differ by up to a factor of two. A first packet to a machine that has not been called for half a
minute is delayed, by seconds if many start at once. There are 10 million Zipf-skewed accounts (a snapshot of
449 MB) and no archive. Two of three operators must approve.

1. Fourteen banks send 30,000 payments a second, in batches of 10. They keep to that rate throughout, so
   the payments that fell due in the outage are waiting when it ends.
2. Every replica and spare loses power, in two groups about a second apart, and with it every write that was not
   synced. The mirrors and the banks keep running.
3. Two replicas' machines are destroyed. The other five start with `--hold`, since five disks of seven would
   otherwise reopen by themselves, with no recovery to measure.
4. A script makes the dry run, two approvals and the recovery, as in the [runbook](../../docs/operator/disaster.md#recover).
   `recover` picks the spares.

The **opening** is the earliest `open under identity` in the replicas' logs. The machines' clocks agree within tens of
milliseconds. The runs followed each other on one service, and these are all that were made. Runs 4 to 6 are
variations, made once each. In runs 5 and 6 the two destroyed were the newest replicas, whose history was not yet complete.

### Banks

| run | disaster | outage | command to opening | opening to first bank | opening to last bank | command to last bank | payments, each found once |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | as above | 26 s | 2.38 s | 0.25 s | **0.42 s** | 2.80 s | 1,486,540 |
| 2 | as above | 26 s | 2.77 s | 0.38 s | **0.50 s** | 3.27 s | 1,383,810 |
| 3 | as above | 25 s | 1.68 s | 0.23 s | **0.29 s** | 1.97 s | 2,063,060 |
| 4 | no machine destroyed | 6 s | 1.78 s | 0.27 s | **0.33 s** | 2.11 s | 1,030,370 |
| 5 | 1,000 payments a second | 26 s | 2.30 s | 0.41 s | **0.78 s** | 3.08 s | 62,120 |
| 6 | no mirrors | 13 s | 1.75 s | 0.27 s | **0.31 s** | 2.07 s | 1,674,570 |

The command is the approved `recover`. The dry run before it took 6.0 s when two machines did not answer, and
0.2 s when all did. The two approvals took at most 0.06 s, with no person to wait for.

The service opens on the five survivors. The spares opened 52 to 53 s after them in run 1, and 13 to 27 s after in runs 2,
3, 5 and 6, and then still had history to fetch.

### Mirrors

Seconds from the opening until a mirror is verified and current under the new identity, by `open_since` in its
status and by its log. All 500 came back by themselves in every run, and none raised an alarm.

| run | last to adopt the certificate | median | p99 | slowest | current within 5 s | kept their books | the replicas sent: pieces, in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2.2 s | 23.9 s | 30.1 s | **36.6 s** | 16 | 273 | 4.4 MB, 831 MB |
| 2 | 1.9 s | 19.2 s | 28.2 s | **30.1 s** | 25 | 212 | 3.2 MB, 1,064 MB |
| 3 | 1.6 s | 14.1 s | 21.7 s | **26.4 s** | 18 | 333 | 1.2 MB, 503 MB |
| 4 | 2.7 s | 2.6 s | 6.9 s | **9.9 s** | 470 | 484 | 0, 247 MB |
| 5 | 1.9 s | 11.1 s | 21.0 s | **28.3 s** | 28 | 292 | 7.6 MB, 51 MB |

Bytes are as compressed, from the replicas' restart until 20 to 65 s after the opening. All but the pieces is
mostly the live feed. The [budget](../../docs/operator/changes.md#nodes-and-settings) for pieces is twice the snapshot's
plain size at once. The mirrors' state digests were not compared with the ledger's afterwards. No new payments fell due
later than 10 s after the command (15 s in run 5), so under a load that goes on the slowest could take longer.

Following is quick, and catching up is not. The logs show three things, but not how much each costs:

- **The backlog.** After a long outage the service settles 50,000 to 90,000 payments a second, and one-core
  mirrors fall behind. In runs 1 to 3, 95, 69 and 5 of them fell so far that they fetched a newer snapshot. Run 5 has
  almost no backlog and misses too, so this is not the whole cause.
- **Books that are not kept.** Onto spares, a third to over half of the mirrors loaded a snapshot again, fetching about
  80 MB each from other mirrors. Why they could not keep their books is not known.
- **Slow introductions.** Of those that kept their books, 39 to 95 a run waited more than 2 s to be introduced, some
  nearly 8 s. They may have been asking the spares, which were not open yet; that is not proved.

### Running it

Open the accounts once with `kedge bench payments --dir DIR --seconds 1`. Then start this in the operator's folder of a
test service, and cause the disaster while it runs. `recover.sh` waits for the survivors, and then plans, approves and recovers.

```
kedge bench disaster --json --dir DIR --accounts 10000000 --batch 10 --after 10 -- sh recover.sh
kedge status --json --dir DIR
```

## Restarting many mirrors at once

A storm starts every mirror in the same instant, while payments flow. Times run from that instant
until a mirror is verified and current. After each storm, every mirror's state digest at a later cut
is compared with the ledger's evidence, and every mirror must show a payment that was acknowledged
just before it was read. All of them did.

### A machine for each mirror

Virtual machines on shared AMD EPYC hosts: seven replicas of 4 cores, one client of 8, and one core
for each mirror. The largest fleet is 988, within a limit of 1,000 machines. There are 10 million
Zipf-skewed accounts (a snapshot of 449 MB). From 10 seconds before each storm, banks send 30,000
payments a second in mixed batches. Traffic passes through tunnels that use the machines' own cores, and
processors differ by up to a factor of two. Mirrors are killed 13 seconds before a storm. Each figure
is the worst of three storms. They were measured just before release 0.1.0, and not repeated since.

| storm | mirrors | median | p99 | slowest | the replicas sent | a mirror fetched | lag: median, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| empty disks | 1 | | | 5.7 s | 0.23 snapshots, 0.4 feeds | 102 MB | 16 ms |
| | 10 | 5.7 s | | 14.0 s | 0.24, 1.6 | 106 MB | 20, 34 ms |
| | 100 | 9.8 s | 13.1 s | 13.3 s | 0.29, 1.6 | 110 MB | 27, 44 ms |
| | 500 | 9.1 s | 13.1 s | **14.9 s** | 0.40, 1.6 | 112 MB | 35, 62 ms |
| | 988 | 8.8 s | 12.3 s | **15.0 s** | 0.52, 1.6 | 118 MB | 33, 73 ms |
| the leader and a fifth of the mirrors killed 4 s in | 500 | 8.3 s | 12.1 s | **12.9 s** | 0.28, 1.8 | | 31, 62 ms |
| snapshots 20 identities old | 500 | 5.1 s | 7.2 s | **8.8 s** | 0.07, 1.6 | 19 MB | 32, 67 ms |

- **The worst storm** of 100, 500 and 988 was the first, when many of the machines had just booted. The others
  ended in 10.1 to 12.2 s. With 10 mirrors, one machine was slow in one storm; the others ended in 6.9 and 7.8 s.
- **Killed mirrors** start again a second later.
- **Old snapshots.** The three storms followed one series of 20 recoveries, and each began from the same
  old disks. No account had been opened since, so only balances had to be fetched.
- **Bytes sent** are as compressed, over the plain size of the snapshot or the payments. One whole copy
  is about a quarter of a snapshot, or 0.4 of a feed. Real data may compress less than the synthetic.
  "Feeds" counts everything but pieces, including each mirror's introduction of about 2 KB, against the
  payments since the newest snapshot before the storm.
- **Lag** is how long a read on a mirror takes when it is sent as a payment is acknowledged, once the
  storm is over. The longest was 124 ms.

### Against the aims

| aim | result | |
| --- | --- | --- |
| the slowest of 500 within 30 s, from empty disks or old snapshots | 14.9 and 8.8 s | met |
| 1,000 within 1.3 times the time of 500 | 1.01 times, with 988 | met |
| with kills, within twice the time | 0.87 times | met |
| the replicas send at most 3 snapshots and 8 feeds | 0.52 and 1.8 | met |
| no election, unless the leader is killed | none | met |
| the p99 within 1.5 times size ÷ bandwidth | 3.2, 2.5 and 2.7 times with 500; 2.9, 2.4 and 2.1 with 988 | **missed** |
| payments' p99 within 1.5 times the quiet figure | 3.7, 0.9 and 1.1 times with 500; 1.2, 1.6 and 1.3 with 988 | **missed** in two storms of six |

**Bandwidth** is plain TCP while each machine sends to three others and receives from three. It was
108 MB/s on average among the 500, and 105 (43 to 216) among the 988. So size ÷ bandwidth is 4.2 s. The
limit is a mirror's one core, and not the network: a lone mirror takes 4.8 to 5.7 s. Much of that goes to
the first touch of about 800 MB of new memory, which is slow in these virtual machines.

**Payments' p99** in milliseconds, in the 8 seconds before a storm and during it:

| storm | first | second | third |
| --- | --- | --- | --- |
| 1 from an empty disk | 37, **68** | 50, 70 | 43, 46 |
| 500 from empty disks | 63, **234** | 76, 65 | 77, 82 |
| 988 from empty disks | 73, 88 | 37, **60** | 40, 51 |
| 500 from old snapshots | 76, 38 | 33, 32 | 42, 43 |
| 500, with the leader killed | 42, 680 | 43, 733 | 37, 651 |

A few large batches decide so short a p99, and the quiet figure itself varies from 33 to 77 ms. The rise
to 234 ms is beyond that, and its cause is not known.

### 300 mirrors on one machine

The first command below, on 14 cores that the replicas and the load share with the mirrors. The snapshot
is 9 MB. The slowest mirror took 2.5 s from an empty disk, 4.2 s with kills, and 1.9 s after recoveries.
The replicas sent at most 0.26 snapshots and 3.0 feeds. Payments' p99 rises up to fifteenfold here, where
the mirrors take the replicas' cores.

### Running it

```
kedge bench storm --mirrors 300 --accounts 200000 --rate 1000
kedge bench storm --mirrors 1000 --accounts 100000 --rate 500 --kinds empty   # about 60 GB of memory
```

On real machines, have your scripts start every admitted mirror at one Unix time, at least 15 seconds
ahead, with clocks in step. Then, in the operator's folder of a test service:

```
kedge bench storm --watch DIR --at TIME --accounts 10000000 --rate 30000
```
