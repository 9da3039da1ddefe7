# The black-box checker

`checker/` tests [the promises](../../docs/promises.md) from outside. It was written from the promises and
the docs, without the Rust. It knows the service only through HTTPS, the `kedge` command, signals
and the files in a data directory, and needs Python 3.11. With sites it also needs `pip install ./python`.

```
cargo build --release
checker/check run                                 # each kind of fault three times
checker/check run --recoveries 18 --faults 25     # each kind once
checker/check run --sites --recoveries 5 --faults 8 --without chains archive
checker/check run --keepers --recoveries 16 --faults 6 --without chains archive
checker/check run --dir /tmp/kept --seed 7 --only forgetful_voter all_die_halfway
```

A cluster has 7 replicas, 5 keepers, 2 mirrors and an archive, and the clients offer 33,000 payments a second; `--help` lists
what changes that. The judge checks every payment, at about 10 µs and 250 bytes of scratch disk each.

It exits with 0 only if every check examined something and found no violation. After a failure the
record, the disks and the logs stay in the directory that it names. The seed fixes the order of the
faults, but not the timing of real processes.

Partitions and the waves of new disks need `unshare`, `ip` and `nft`, and run in the checker's own network and process
namespaces. Without them it says what it skipped and fails, unless `--without cut-off-reads faults`
accepts a pass in part.

As root, and with loop devices, each node and the archive also get an ext4 file system in an image
file. Seven crashes in ten are then power losses: the file system is shut down without a flush, which
drops all that was not synced. Otherwise crashes are plain kills, and the run fails with the faults
that were skipped, unless it has `--without faults`. After a failure, mount `cluster/nodes/NAME.ext4` to see a node's disk.

## What the clients do

The busy accounts are few and their limits tight, so outcomes depend on order and every reason for rejection
occurs. A payer sends each request first to its own replica, even while that one is cut off. It resends requests in
doubt, resends acknowledged ones (some many recoveries later), reuses spent numbers, and abandons requests that only
got a 503. Clients keep trusting retired identities, so a node that went on answering under one would be judged.

Three workers pay by id, store nothing, and are killed at random. They take the same messages at the same moment, each to
a random replica, and old ones again. They also read ids, alter payments, and cancel some while others pay them.

Three more make holds of 1 ms to 8 s, atomic groups and returns, on the same busy accounts. One confirms a hold while another refuses it or its
deadline passes, and several try to return one payment. Both banks read each result.

No bank is handed a certificate. Each runs `kedge follow` on a file of its own, and is told a
fingerprint only when that stops. The operator's clients read the operator's certificate.

Payers and readers give up an attempt after 1.5 s, so that a paused or cut-off node keeps getting new
reads. A mirror that is cut off takes 2 s to refuse, so each mirror has a second reader, which waits 4 s.
A node stays cut off until at least one read has reached it.

Every node has 120 s to be `open` after a fault. It refills at a low priority, so a run needs cores to spare.

## Faults

| family | kinds |
| --- | --- |
| crashes | a minority, a majority, all, all and again during the roll call, all with one disk emptied or rolled back, all or the leader while a replica leaves or a new one joins in its place |
| power | all lose it five times in a row, under load and while they start |
| storms | crashes, pauses and partitions that overlap, while one disk is spoilt again and again |
| pauses | the leader; up to all replicas but one |
| partitions | the leader, a replica or a mirror alone; the leader with a minority and the mirrors; one-way; half of all links |
| disks | a minority or all filled up; a minority emptied, rolled back (often by many epochs), or with a bit flipped in a segment; a segment deleted from a running replica; a mirror's; one of a bare majority forgets and meets only those that lag |
| waves | all disks emptied, three, three and one, as soon as all nodes say `open`, with the archive's folder empty meanwhile; then all history is read again |
| outcasts | all nodes crash as the rotation of the operator's key and the revocation of a bank's get their 200, or the removal of a replica; then they are recovered. Each revoked key is tried on every node after every later fault |
| tampering | sidecars deleted, damaged or swapped; chains forged, reordered or gapped with a mended checksum; snapshots and pieces damaged or cut short; all but the oldest removed; a third of the archive damaged or deleted |
| recoveries | after a crash, by full replay, while the old service runs, with a spoilt disk, from diverged logs, after tampering, past a paused leader, while a replica leaves or joins, from a bare majority of keepers, two at once, with replicas dying, and killed up to three times at a step or a random moment (alone, with all nodes, or with a disk spoilt too) |

Once the ledger is collected, each way of tampering is rehearsed on a copy of one disk. Last, every
disk is lost: the archive's files that were tampered with are put back, one bank pays slowly for about
20 s, all nodes lose power and their disks, and the last resort recovers the service from the archive alone. That
comes last so that its accepted loss excuses nothing else.

Left to the other tests are slow disks, wrong clocks, late or repeated messages, corrupted memory, stolen retired keys, mirrors that lie
by more than their files, a change of keys with too few approvals, operators replaced by root, `was_settled`, and what a receipt reveals.

### With `--keepers`

The faults aim at the keepers. They lose power and are cut off, and one is emptied or rolled back while two others lag. In the disasters
every replica's disk is emptied or rolled back, also with two keepers asleep or one rolled back. No loss is ever accepted, so give
`--without chains archive`.

For three of the disasters `recover_after` is on, and nobody acts: four replicas are lost, and then all that were seated in their place; four are cut off but still
reached by the clients; or the others and a keeper lose power during the recovery. Each time one `kedge apply` must give all seven their seats back.

### With `--sites`

The cluster has sites of 3, 2 and 2 replicas, five spares in a fourth, and two of three approvals.
Each bank also pays through the Python client, which is never told a certificate or an address, and must never halt.

| when | what happens | what must hold |
| --- | --- | --- |
| under load | a site is lost | payments go on |
| | the large site and one more replica are lost; two sites, at once or after they were cut off; every replica. Most recoveries are killed once, and new machines then take the lost ones' places | nothing is lost, every bank follows, and the report says so |
| | every keeper's disk is lost, and operators approve the last resort | a possible loss is recorded, and every bank follows that shows its checkpoint |
| | a drill; a dangling identity; a plan that has one approval, has lapsed, has a rival or is run twice | nobody follows |
| | a bank sleeps through every recovery | its first call is answered, and one `kedge follow` is enough |
| at the end | two sites and the keepers are cut off, pay and are lost | exactly the banks that paid or read there, or have crashed, halt; the dry run names them; each replica that returns raises its alarm, and `kedge lost` lists exactly the payments, and on every other node none. It exits 0 only if every row is `lost`, and otherwise gives the reason |

The new machines' snapshots seldom have a chain long enough to forge, so `chains` is left to the plain run.

## Checks

| name | holds if |
| --- | --- |
| `survival`, `accounts` | all that was acknowledged is in the final ledger, with the seqno, time and outcome told |
| `order` | a payment's seqno is above every seqno that any client had seen before it was sent |
| `once` | each request in the ledger was sent, and is there once, whole and in its channel's sequence |
| `ids`, `id-answers` | no id is in the ledger twice; every payment, repeat, cancel, decision and read of an id gives its place and status at that time, to either bank. |
| `holds` | every hold ends exactly once: as its decider asked before the deadline, or else by expiry |
| `groups`, `returns` | a group's payments are together in the ledger, and are all rejected or none; its holds are all confirmed or none; no payment is returned twice |
| `resends`, `conflicts` | a resent request gets its first results; a spent number gets 409, and a fresh one never |
| `refusals` | a request that only ever got 503 is not in the ledger |
| `rules` | seqnos have no gaps, and executing the ledger again gives each outcome, so no limit is passed, with holds counted |
| `times` | recorded times never decrease along the ledger |
| `agreement` | every node serves the same ledger and balances, and each currency sums to 0 |
| `replica-reads`, `mirror-reads`, `cut-off-reads` | each answer is the state at a seqno no lower than any seen before the read was sent, and holds only what the caller may read. A bank's page beyond a loss gets `history_lost` exactly until it acknowledges that. A receipt gets 403 only if a bank asks for its change [in format 1](../../docs/operator/upgrading.md#from-010-to-040) |
| `recoveries` | each report covers all that was acknowledged before the command, under a later epoch |
| `safeguards` | a recovery refuses a minority of keepers, a restarted bare majority that nobody vouches for, and a retired certificate |
| `chains` | no snapshot is used through a sidecar that the checker had forged or swapped, and a drill rejects one whose chain is forged. Only a snapshot whose receipt names the anchor as its signer is excused |
| `tampering` | every drill gives full replay's digest, and the balances that the judge computes |
| `receipts` | a sample of receipts from all epochs verifies against the last identity and names the ledger's transaction; spoilt copies fail |
| `history` | after the waves, and after the loss of every disk, every transaction is served as in the final ledger, and one receipt in each 10,000 verifies |
| `outcasts` | no plan runs without its approvals; a revoked key gets 403 for reads and writes, and cannot recover; a removed replica that runs on is not listed, does not vote or serve, and lacks the new service key, through two recoveries. After each recovery the operators and their number are as before and as planned, the seats are as planned, and only the seated have the new key |
| `following` | each bank gets each new certificate by itself. It must stop with `disks_attested` after `--disks-intact` and with `loss_accepted` after a loss. After an approved recovery it must follow with its newest checkpoint, and stop with none or with one that is not in the ledger. [More with sites](#with---sites) |
| `archive` | with every disk lost, all that was acknowledged over 15 s before is kept, and all up to the seqno accepted; the report and `/v1/recoveries` record the loss, and a bank that reads beyond it gets `history_lost` |
| `alarms` | every alarm that a node shows after a fault is of a kind that an earlier fault explains; a deleted segment and a lost branch raise theirs |
| `progress` | no command failed or hung, and the service was back within 120 s of each fault's end |
| `faults` | none was skipped |

## On separate machines

`checker/check record` loads a running service and writes the record, and `checker/check judge` checks it. Whoever provides the machines causes the faults.
