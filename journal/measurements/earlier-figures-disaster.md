# Earlier figures: a disaster

Fourteen banks send 30,000 payments a second, with random ids, to seven replicas and five keepers. Each of those has a machine of its own, in places 30 ms apart.
**No run lost or doubled a payment, and no bank halted. Every goal for time is missed.**
The figures on separate machines are of builds of 0.5.0 up to commit 52a48ed, before most of that release's fixes.
See also [one machine](earlier-figures-regions.md) and [what keepers cost](earlier-figures-keepers.md).

## Nobody acts

Seconds from the failure, in each of three runs. One of those seconds is `recover_after`.

| ledger | mirrors | what fails | the last Rust bank pays | the last Python bank pays | all in flight are answered, at worst |
| --- | --- | --- | --- | --- | --- |
| 100 million accounts, 205 GB | none | two regions | 2.26, 2.37, 2.18 | **2.55**, 2.41, 2.32 | 5.3 |
| | | every replica | 2.50, 1.93, 2.27 | 2.93, 2.24, **3.59** | 5.5 |
| 10 million accounts, 8.5 GB | none | two regions | 2.29, 2.67, 2.12 | 2.59, **3.14**, 2.42 | 4.6 |
| | | every replica | 2.17, 1.84, 1.89 | 2.22, **2.60**, 2.41 | 3.7 |
| | 500 | two regions | 2.41, 2.31, 2.39 | 2.81, 2.57, **2.85** | 5.0 |
| | | every replica | 2.11, 2.30, 1.92 | 2.27, **2.65**, 2.32 | 3.7 |

The goal of 2 s is **missed** in every run. The last of the 500 mirrors was current after 14 to 19 s.
Before a failure, a payment's p50 was 110 to 143 ms, and its p99 185 to 307.

## Every replica and spare is destroyed

Operators recover onto seven empty machines from the oldest snapshot, with two keepers down. [One machine](earlier-figures-regions.md#method) runs everything, with links of 125 MB/s. Seconds, in one run each.

| accounts | the least that a link needs | first command until the machines are ready | until the last bank pays | goal | last approval until the last bank pays | goal |
| --- | --- | --- | --- | --- | --- | --- |
| 1 million | 0.15 | 2.7 | 5.4 | 2.2, **missed** | 2.7 | 1.5, **missed** |
| 10 million | 1.5 | 6.9 | 9.5 | 4.3, **missed** | 2.6 | 1.5, **missed** |

The first row is from before replicas asked a keeper about ids.

```sh
kedge bench regions every-machine --with keepers-down --round-trip 30 --seconds 3 --link 125 --accounts 10000000 --history 1800MB --disk-budget 500MB
```

Larger ledgers have been measured only with 0.5.0, on separate machines. There, operators recover 100 million accounts and 205 GB. They approve as soon as the dry run says that those are ready. Seconds, in each run.

| | each run | goal |
| --- | --- | --- |
| from the last approval until the last bank pays | 36, **47**, 17 | 1, **missed** |
| from the first command | 107, **148**, 50 | 23, **missed** |
| the dry run, which restores the state | 71, 101, 32 | |
| the approved command | 15, 25, 1.7 | |
| from its end until the last bank pays | 21, 23, 16 | |
| a plain fetch and hash of 5.6 GB, by seven machines at once | 20, 22, 17 | |

The second goal is 1.3 times the fastest plain fetch, plus 1 s. The state takes 4.6 GB of that, and the ids' filters about 1 GB.

By the logs, the archive lacked the newest snapshot in the first two runs. So the machines read it from the keepers, and wrote it to their disks after the approval. In every run, random ids then wait for the filters.
The banks had queued millions of payments meanwhile, and the last of those was answered up to 218 s later.

## How this differs from the target

- The 500 mirrors ran only with 10 million accounts, and only when nobody acts. Up to 16 shared a machine.
- Only with 10 million accounts did a power cut drop unsynced writes. The larger ledger did not fit on such a disk. A lost machine takes no part in the recovery either way.
- There were three spares. After the first recovery onto empty machines there were none, and the last two runs seated six replicas.
- Each run has about 15 s of payments before its failure. All banks are busy, and share one machine with the operators.

## Method

Seven replicas stand in regions of 3, 2 and 2. A fourth region has the spares and the archive, which is one SeaweedFS 4.18 bucket on 14 machines of 2 cores.
Each keeper, each mirrors' machine and the banks have places of their own. Those machines and the nodes' have 8 cores and 32 GB.
All are AMD EPYC virtual machines on shared hosts, joined by tunnels that use their cores. Speeds vary from run to run, and processors by up to a factor of 2.

The two regions are the leader's and the largest. Their machines fall silent within 0.1 s of each other, and then lose power. The clock starts when the first falls silent.
A bank has paid once it has the answer to a payment that the new identity made. It knows only the certificate from before the failure. Twelve banks use Rust, and two use Python at 400 payments a second each.

Every run ends by reading its payments back. It fails unless they are exactly those that the banks were told, with the same places and outcomes.
All runs of one size share a service, which began with 24 recoveries. After each unattended run the lost machines return, and the keepers restart so that they do not [wait longer](../../docs/operator/changes.md#recovery-with-nobody-acting).
With 205 GB, keepers and returned replicas were still verifying old history during the runs.

```sh
kedge synth --dir h --size 194GB --accounts 100000000 --recoveries 24 --crashed 6 --ids random --snapshots ends --archive s3://kedge/h
kedge bench disaster --json --dir office --accounts 100000000 --ids random --channels 256 --python 2 --before 13 -- sleep 11
```

[Import](../../docs/maintainer/local.md) that history, and cause the failure while the command sleeps. For empty machines, replace `sleep` with a script of the
[runbook's](../../docs/operator/disaster.md) dry run, two approvals and recovery. [The journal](target-on-separate-machines.md) says where the time goes.
