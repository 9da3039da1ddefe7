# The black-box checker

## The problem

The model and the simulation share their authors' assumptions, and neither has real sockets, signals
or disks. The checker was written apart from the Rust, against the promises, the interface and the
format pages, before any node ran. Its author had seen the plan of the crates and their signatures,
but read no Rust until it was time to plant bugs.

## Judging without a search

A general linearizability checker searches for an order, which is exponential in the worst case.
Here the service publishes its order: the ledger. So the judge re-executes the final ledger, and each
read must equal the state at a seqno no lower than any that some client had seen before the read was
sent. That is one sort and a bisection for each read. The search was not built.

"A 503 is never applied" cannot be seen if the client resends the request, since the resend is then
applied anyway. If it sends other payments under the same number, a late first attempt is hidden by
the sequence conflict. So a payer sometimes abandons the whole channel after a 503.

## Partitions on one machine

All nodes of a local cluster share 127.0.0.1, and a packet does not name its process.

| option | why not |
| --- | --- |
| a namespace or a group id for each node | `kedge cluster recover` starts nodes itself, and they would inherit the wrong one |
| a proxy between nodes | the nodes' addresses are in the ledger |
| find a cut pair's connections in `/proc`, and block those | a reconnection leaks until the next look |
| **drop all data, and admit connections whose owners may talk** | chosen; a new connection waits for one look and one retransmission |

Wrong guess: dropping every packet in one direction makes a one-way partition. Over TCP it stops the
other direction too, for want of acknowledgements, as the partition's own test showed. Bare
acknowledgements now pass.

## Judging at the design load

The first checker kept every payment as a Python object, twice, and offered a few thousand a second.
So no fault had met full blocks, or a cut every second. Ten minutes at 30,000 a second are 18 million
payments, which that design cannot hold.

| option | why not |
| --- | --- |
| run `kedge bench payments` beside the checker, and skip its payments | most payments would be judged by the product's own code |
| judge a sample | a lost block is a few hundred payments among millions |
| **keep a checksum of each request's payments and outcomes, and stream the ledger** | chosen |

The judge executes the ledger once, keeps each balance's history in two arrays, and takes the same
checksums. Reads fetch their few transactions from the file. On a busy machine that pass took 20.5 s
for 2.18 million transactions, and all the checks after it 3 s. The price is poorer evidence: a
violation names the request, not the payment in it. Nine nodes' ledgers cost little more to compare than
one costs to read, because pages with the same bytes are parsed once.

## Power losses on one machine

A kill keeps the page cache, so only virtual machines had tested `fsync`, and they could not always be
had. Each node now runs on ext4 in an image file, and `EXT4_IOC_SHUTDOWN` without a log flush drops what
was not synced. A FUSE file system or a preloaded library would have been our own idea of what a
kernel does; neither was built. ext4 is kinder than the format pages assume: any sync commits all
changes of names, and no write is torn. Those cases stay with the simulation's disk.

## What it found

- **Payments lost to a damaged archive.** An emptied replica did not fetch segments that the archive
  held. Once each of the seven had been emptied, a minority at a time, the replicas held 8 to 68 of
  99 segments, and one damaged archive file made a full replay refuse with `ledger_damaged`. No
  single fault showed it: it took 88 in a row. Without a disk budget, every replica now keeps every
  segment.
- **A hang after overlapping faults.** A majority restarted while the leader and one follower stayed
  up. The leader could commit no barrier, and the roll call never finished. Three runs that healed
  after each fault had passed; the first two runs with the `storm` fault both hung.
- **`kedge verify` read the sidecar too early.** It refused a receipt that the anchor had signed
  when a damaged chain was given too. The Python verifier, written from the format page, accepted it.
- **A mirror stayed closed for 16 s** after all replicas restarted, some from an old snapshot. It took
  that snapshot again and again, though the feed could not continue from it. No answer was wrong. It
  now takes only a newer one.

## Where the checker was wrong

- It flagged a snapshot that was used beside another's sidecar. That snapshot was signed by the
  anchor itself and needs no chain, so `chains` now looks only at snapshots of earlier epochs. It
  still catches both planted chain bugs.
- When a run stalled before the ledger was read, it reported every payment as lost. It now says that
  those checks did not run, and fails.
- Once crashes were power losses, it reported a recovery that went ahead on four disks. The endorsement
  said seven. The checker had emptied three disks without a sync, and the next power loss brought their
  files back.

## The runs at the design load

The newest run is in [the promises](../measurements/earlier-figures-checker.md#what-the-checker-measured). These were the last
before release 0.1.0.

Each run had seven replicas and an archive. 56 payers offered 33,000 payments a second, and each node
had a reader that gave up after 1.5 s. All 18 checks ran and held in each run. On one machine the
command is `checker/check run`, the disks are in memory, and each disaster also counts as a fault.

| where | commit | mirrors | faults survived | power losses | recoveries (killed and repeated) | payments acknowledged | a second: mean, upper quartile | lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ten virtual machines: 4 cores a replica, 2 a mirror, 8 for the clients and S3 | `18ef9dc` | 2 | 23 | 10 of all replicas | 10 (5) | 3,080,855 | 23,164, 30,965 | 0 |
| one with 8 cores: `--recoveries 16 --faults 24 --seed 501` | `b90e8a0` | 2 | 46 | 30 of some or all | 16 (4) | 2,654,647 | 16,909, 28,059 | 0 |
| one with 8 cores: `--recoveries 4 --faults 40 --seed 502 --mirrors 16 --only cut_off_mirror spoil_mirror strand_leader cut_off_replica` | `b90e8a0` | 16 | 45 | 13 of some or all | 4 (2) | 4,448,157 | 22,353, 28,725 | 0 |
| one with 8 cores: `--recoveries 16 --faults 24 --seed 201 --mirrors 16` | `e492bc8` | 16 | 46 | 33 of some or all | 16 (3) | 4,214,000 | 17,413, 28,560 | 0 |
| one with 6 cores: `--recoveries 16 --faults 23 --seed 202 --disk-budget 20MB` | `e492bc8` | 2 | 44 | 31 of some or all | 16 (3) | 3,771,671 | 15,087, 28,778 | 0 |
| one with 8 cores: `--recoveries 6 --faults 45 --seed 203 --mirrors 16 --only cut_off_mirror spoil_mirror strand_leader partition_at_random storm` | `e492bc8` | 16 | 69 | 48 of some or all | 6 (0) | 6,104,657 | 20,015, 29,392 | 0 |

The rates count every second of the run, outages too. A power loss drops unsynced writes, and two of
those on the ten machines struck in the middle of a recovery. Those machines also had partitions
(one-way too), cut-off mirrors, a lossy network, a paused leader, slow and full disks, clocks that
jumped ten years in both directions, tampered snapshots, and three disks emptied or rolled back at
once. One replica was wiped, service key included, and installed again; no machine was destroyed. That
run had two and a quarter minutes of load.

In the two runs on `b90e8a0`, each mirror also had a second reader that waited 4 s, long enough for a
cut-off mirror to refuse. Mirrors answered 31,558 reads in those runs, all rightly. Readers sent 28
reads to mirrors that were cut off: 13 got a 503, 6 the right answer once the partition was over, and
9 no answer.

On `18ef9dc`, seeds 0 to 9,999 of [the simulation](../designs/simulation.md) all passed, with
173,716 faults, 10,879 recoveries and 5,573,340 acknowledged payments. On `e492bc8`, seeds 10,000 to
12,999 all passed.

Before those, on the same ten machines:

| commit | faults | payments acknowledged | verdict |
| --- | --- | --- | --- |
| `f1424f0` | most of the final run's kinds, with 16 power losses of all replicas | 13,100,812 | passed |
| `d3ec4cc`, with the new write path | 24 power losses of all replicas in 90 s | 2,631,991 | none lost, but `progress` failed, and two checks had no case |

In the second, a recovery refused because four replicas gave no answer. The faults ran behind their
schedule, and the command was given while the replicas were still starting after the last power loss,
as their logs show. The refusal was right. Faults and commands now run from one list, in order.

The first took almost six minutes to collect and judge. Its one process of bulk payers used a whole
core, so there are now three.

## Planted bugs

These were planted before release 0.1.0.
The checker is itself tested with bugs planted in a copy of the program. It caught each in its first
run. The rows marked † were run before it had bulk payers.

| planted bug | reported by |
| --- | --- |
| the leader acknowledges before a majority has the block | `survival` (400 of 472,967 lost), `order`, `conflicts` and the reads |
| `fdatasync` does nothing, everywhere or only on the open segment | `progress`: after the power losses the replicas find damage and stay closed |
| `fsync` and `fdatasync` do nothing (one power loss, on separate machines) † | `survival` (6,739 of 61,560 lost), `order`, `receipts` and others |
| a leader answers reads without confirming that it still leads † | all three read checks |
| a follower answers reads from what it has † | all three read checks |
| a mirror answers when it cannot get a commit point † | `mirror-reads`, `cut-off-reads` |
| the order of a chain's links is not checked | `chains` |
| the signature on the anchor's link is not checked | `chains` |

Each was a line or two in a scratch copy:

| bug | change |
| --- | --- |
| early acknowledgement | `Machine::lead` answers its responders at once |
| stale leader | `Engine::confirm` returns the applied entry |
| stale follower | `Engine::catch_up` returns without asking for a commit point |
| stale mirror | `Mirror::barrier` passes if no confirmation comes in 700 ms |
| order of links | `Chain::walk_until` takes the parent from anywhere in the list |
| the anchor's link | `anchors_link` skips its signature |
| no `fsync` | a preloaded library makes `fsync` and `fdatasync` return 0 |

The two chain bugs gave no wrong state, because a snapshot is also checked against the ledger. The
checker sees them only because the report says where the chain came from.

A second reader of the narrowed `chains` check found that it excused any snapshot of the anchor's epoch
or a later one. It now excuses the anchor's own epoch only. That still went by the epoch that
the report claimed. The checker now reads the signer from the snapshot's receipt and the anchor from the
certificate, and a drill must reject a snapshot with a forged chain whatever the report says of its chain.
Both chain bugs and the early acknowledgement were planted again, and caught.

## How long a reader waits

Readers gave up after 1.5 s, and a mirror that is cut off refuses after 2 s. In three runs, cut-off
mirrors got 20 reads and answered none during the cut. So that answer had never been judged.

| tried | result |
| --- | --- |
| An option for a longer wait (9c0044d) | Seven refusals judged during cuts in one run. But the default stayed wrong, and a waiting reader sends no new reads late in a cut |
| Wait 4 s, and send the next read after 1.5 s on another connection (6bbd242) | Weaker. The spare connection was often not open, so no read lay waiting when a paused leader woke. A planted stale leader was caught in 4 of 22 pauses, against 11 before (one run each) |
| Leave the reader as it was, and give each mirror a second that waits 4 s (17835e8, kept) | The old reads are all still made. Of 28 reads sent to cut-off mirrors in two runs, 19 were answered and judged |

The planted bug was not run again against the third.

## Waves, outcasts, following and the loss of every disk

Release 0.1.0 passed the checker, yet lost history when disks were replaced in waves, and gave rights
back to revoked keys and removed replicas. The checker emptied only one minority at a time, always beside
a whole archive, added each removed replica again at once, and revoked nothing. Each new check was run
against that release, with `--no-archive --no-follow`, on a machine with a load of 100 to 300.

| check | what 0.1.0 did |
| --- | --- |
| `history` | After one round of waves, no replica had the segment with seqno 1 (`--rate 400 --bulk-rate 0 --snapshot-every 20 --mirrors 0`, after a minute of other faults) |
| `outcasts`, keys | The revoked operator's key recovered the service, and the new one then got `not_admitted` |
| `outcasts`, replicas | The removed replica was listed, voted, served and held the new service key, after both recoveries |

Wrong guess: that more load would show the waves' loss sooner. At 13,000 payments a second and a snapshot
every 200, the first round came too early to lose anything. In another run the old release's reads timed out
for two minutes, so the check failed, but a look at the disks found the segments there. Only the run above
is evidence of a loss. It takes many small segments that were sealed before the first wave.

The archive's folder is covered with an empty one during the waves, or it would serve what the replicas lost.

An accepted loss reuses seqnos, and the judge rests on there being one ledger.

| option | why not |
| --- | --- |
| lose every disk in mid-run, and excuse what lies beyond the loss | every check needs an exception, and each could hide a real fault |
| lose them just before the ledger is collected | the ledger would come from the archive, and hide whatever the replicas had lost |
| **collect first, then pay slowly for 20 s and lose them** | chosen. The whole ledger is read again and compared with the one collected. It does not test that disaster at full load |

The banks follow with `kedge follow`, not with the Python client, because the payers must record each single
attempt, and must keep hearing nodes under retired identities.

What these runs found:

- **A lossless recovery that sent every bank to the telephone.** The command died after publishing, and all
  nodes lost power. Replicas that had not stored the succession then served their lineage without it, and
  `kedge follow` took that as final.
- **A mirror that stayed closed for good.** Removed replicas that had missed their removal ran on at its
  configured addresses, and refused it as a stranger. It moved on from a busy node, but never from that refusal.
- **Two waits.** `kedge follow` took 26 s to stop while one URL was a removed replica's. Once, after a total
  restart, both mirrors took 15 s to reopen.
- **A removed replica that blocks an accepted loss.** One that runs on, is still in `operator.toml` and
  missed a later rotation turns the new key away, so the recovery says `not_admitted` and offers no loss.
  That is safe and documented, and the runbook has its table deleted, which the checker now does first. But the
  message advises giving that replica the key, not deleting its table.
- **A race in the checker.** The first fault could come while the clients were still opening their accounts.

## What 0.3.0 promises, and what the checker judges

Listed from P1 to P4 and the manual, by a reader who had not seen the Rust. "Sites" means only under `--sites`.

| promise | check | not judged here |
| --- | --- | --- |
| P1: what was acknowledged survives, in order, readable and with a receipt | `survival`, `accounts`, `order`, `recoveries`, `history`, `receipts` | an upgrade in mid-run; wrong clocks; slow disks; an S3 archive |
| too few disks or a retired certificate are refused | `safeguards` | `--receipts`, `--floor`, `archive_unread` |
| P2: no snapshot by a bad chain | `chains`, `tampering` | two validly signed branches; a stolen retired key |
| P3: sidecars change only speed | `tampering` | format 1 |
| P4: a 503 is never applied; reads are linearizable | `refusals`, the three of reads | statements, past balances, cursors and long polls |
| a request is applied whole, once and by the rules | `once`, `resends`, `conflicts`, `rules`, `agreement`, `times` | freezes and changed limits |
| one site may fail; two may be lost with nothing lost | sites: `progress`, `survival` | the spares' site lost with another; the forecasts of `site_losses`; all timings |
| the archive is enough for all older than 15 s | `archive` | at full load |
| and for all that a mirror executed; a lying mirror changes nothing | sites: `archive` | a mirror that lies on the wire; new machines, since these keep their keys |
| banks follow a signed recovery | `following`, by `kedge follow` | the Rust client |
| banks follow an approved one that holds all they were told | sites: `following`, by `kedge follow --checkpoint` and the Python client | the Rust client; `--checkpoint-file`; a crash of the bank's machine; sleeping through many |
| exactly those told of a loss halt; the dry run names them; `kedge lost` lists it | sites: `following` | a returning node's alarm; five lost replicas that return together; reconciling |
| a bank's page beyond a loss is refused until it acknowledges | sites: the reads; `archive` | |
| nobody follows a drill, a dangling identity or a second successor | sites: `following` | `--supersede`; an old service that still commits |
| no one operator recovers; an approval serves once, lapses, and has no rival | sites: `outcasts` | too few approvals of a change; root replacing the operators |
| revoked keys and removed replicas stay out | `outcasts` | revocations under approvals; removed spares and mirrors |
| a bank learns nothing of others | the reads | what receipts and timing give away |

The lapsed and under-approved plans are refused by the nodes, so no client is ever shown an identity that rests
on one. That would take a replica that lies.

## Real losses, real clients

The real losses come after the ledger is collected, for the reason above. There the banks are Python clients in
processes of their own, which call only when asked, so that the checker knows exactly who was told what. Each
trial also notes that it was one: the log was falsified, the payments were lost, the drill answered a bank that
had its certificate.

Where the checker was wrong:

- **A killed process goes on sending.** Two sites were cut off, paid, and were killed, and the cut was then
  healed. Nothing was lost: every survivor had every payment, presumably from the dead processes' send buffers.
  So the same disaster under load could not have caught a broken `sites_needed`. Keeping the cut through the recovery
  lost the payments, but it delays every new connection, and one command in that time refused a good plan's seqno
  with `too_few_ledgers`. Now only what the dead sockets hold is dropped.
- **Pages beyond a loss.** Every approved recovery records a loss, so banks that page by seqno got `history_lost`.
  Excusing that code would have hidden a node that never lets go. Each bank now acknowledges, and the judge demands
  the refusal before that and the page after it.
- **New clients halted,** rightly: the first disaster came before any replica had answered them.
- **Clients that shared an interpreter with 50 threads** took 44 s to follow. In their own process they took under 3.

What it found in the product:

- After `--die-after record`, the rerun of an approved recovery reported a quorum, no loss, and that banks would
  not follow. They did follow, and a loss had been accepted.
- With its table left in `operator.toml`, a removed replica that had missed a rotation still blocked the recovery
  from the archive, in one run of two.

## The excuses, read again

| what had been weakened | now |
| --- | --- |
| the removed replica | It returns with its keys, stays in `operator.toml`, and runs through the second recovery. That is as strict as the trial's first form, except that it is replaced and not taken back. |
| the drill's disk | The first is drawn from all replicas, as in 0.1.0, and more follow until one has a snapshot. |
| `succession_invalid` in a change of replicas | It is allowed nowhere. |
| the short pause that skipped itself | It cannot skip. A 504 needs a new leader and a resend that pays once, and the test ends only on a 503 or three 200s. |

## Races in the checker's own faults

A reader who had not written the checker looked for ways in which it could fail with every promise kept. None of these was seen to happen.

| race | mend |
| --- | --- |
| A dying node loses its command line before its sockets, so a partition took it for a client and let its last bytes through | the partition remembers every pid |
| The replicas that must list the lost payments lost power once they had applied them, perhaps before they had synced them | it waits for `unsynced` too |
| A run with keepers has one cut, in which two reads were judged. With none, `cut-off-reads` has not run | each cut lasts until a read has been sent |
| A node that exited over a second after its disk was full was never started | each is started once, whenever it stops |
| An alarm that had been seen was asked for again, with 1.5 s to answer | the first answer counts |
| The archive loses power with the replicas, while spares, keepers and mirrors may find it gone | looser: those nodes' alarms about the archive are excused |
| Two alarms of an unattended recovery end only at the node's next look | looser: they have 10 s to end |
| The bank that slept had 2 s to follow every recovery | looser: its one call has the usual 120 s |

Two runs did fail, with over 15 times more work than cores. In one a refill was not done in 120 s, and in the other the old replicas were not all
`open` in that time. The logs showed slow progress and no error, so the limit stays.

The answer `unreconciled` was accepted whenever the hold ended late and after a loss. Now the loss and the deadline must precede the first
transaction that was sent after that answer, and the hold must still have been open. No client sends `was_settled`, since no run loses a hold.

## Aimed at what no outsider had tried

One-off tests, each run once on separate processes, broke nothing:

- A cancelled plan stayed refused after a power cut, images or empty disks on every replica, and an unattended recovery. A new one, killed after its record and then with every node, ran once.
- Gateways answered 503 through an accepted loss and their own restart, and never RJCT. A stopped bank's repeats kept their status.
- A key that was put under a passphrase still refused a rival plan. A flipped bit in each of its bytes crashed nothing.
- With `leader_timeout` and `recover_after` both 1 s, three failures of the leader started no recovery.
- Two mirrors were emptied six times while balances moved and replicas were killed, and had the right balances.
- Machines were staged while one keeper alone held unacknowledged payments, and that keeper was then lost.
