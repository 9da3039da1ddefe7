# The simulation

`crates/node/tests/simulation` runs whole clusters on one thread, from a seed: three to seven
replicas, their spares and keepers, the recover command, and banks that check every answer. Every service has keepers: three,
unless a test needs five. A seed covers about 18 s of a cluster's life, in a few seconds.

```
cargo test -p kedge-node --test simulation                                    # what CI runs
KEDGE_SEEDS=0..10000 cargo test --release -p kedge-node --test simulation the_promises_hold
KEDGE_SEEDS=71 cargo test -p kedge-node --test simulation the_promises_hold -- --nocapture
```

A failure names its seed. The last command replays one, with every replica's log and the simulated
time on each line; `KEDGE_LOG=debug` shows more. A seed means the same run only on the same commit.
CI runs all the stories, and the seeds below. Any of these names can stand in the commands.

| test | seeds | faults |
| --- | --- | --- |
| `the_promises_hold` | 120 | [of the replicas](#random-faults) |
| `nothing_is_lost_no_id` | 60 | [of the keepers too](#keepers), with ids and holds |
| `no_late_write`, `no_late_plan` | 30, 6 | [writes that arrive again](#late-writes) |
| `has_one_successor`, `everyday_trouble` | 12, 3 | [with `recover_after`](#a-recovery-that-starts-by-itself) |
| `payments_flow_beside`, `payments_resume` | 60, 6 | [that stay](#faults-that-stay) |
| `a_recovery_keeps` | 70 | [disasters](#random-disasters), half of them with the last resort |

[The journal](../decisions/simulation.md) has
the longer runs, and the planted bugs that it catches.

## What is real

`Replica`, its Raft library, the keeper, the mirror, the recovery protocol, the peer messages, restore, the store and the
signatures are the product's own code. These are replaced:

| part | stand-in |
| --- | --- |
| a process | A Tokio runtime of its own with a paused clock. A kill drops it. A pause does not run it, and then moves its clock on. |
| the network | Ordered streams with random delays. A partition holds bytes back, so they arrive late after it heals. A power loss breaks connections without a word. |
| a disk | `MemoryDisk`, which [takes every liberty](../../docs/formats/data-directory.md#what-is-assumed-of-disks) that a real one may. |
| blocking work | It runs on the same thread after a random delay, so other tasks overtake it. |
| keys, and the certificate file | Values in memory, from the seed. |

TLS, HTTP, fleets of mirrors, S3 and the commands' own files are left to the end-to-end tests and [the checker](checker.md). A call for a
peer's files is encoded, checked for its right and answered by the peer's own code, and may be
lost; but it takes no time, since the caller blocks the only thread. One piece of blocking
work is never interleaved with another, though a power loss can strike between any two of its writes.

## What is checked

| when | check |
| --- | --- |
| each reply | No seqno is given to two transactions, and no bank is told that it skipped a sequence number (P1). |
| each read | It reflects all that any client knew to be committed when it was sent (P4). Clients reach every replica, whatever the partition and the identity. |
| each tick | No task has panicked, and no node has exited except for a failed disk. |
| the end | With the faults gone, the service opens and every replica catches up, votes and holds all history. The operator only repeats an interrupted recovery, or runs one with no flag if too few disks can vote: some were lost, or replicas were removed while others had not caught up with a recovery, and fewer are left than a roll call needs. |
| | Each replica's ledger has every acknowledged payment at its seqno (P1) and no other payment (P4). Each outcome and each balance that was read agrees with a naive replay. |
| | Every listed keeper counts and is up to date. A bank with the first certificate follows every recovery that lost nothing, and no other. |
| | Receipts saved under earlier identities verify. |
| | A disk gives the same state from its snapshots, by full replay, and after its snapshots and sidecars are damaged or forged (P2, P3). |
| | Every snapshot that was not tampered with verifies. |

## Random faults

Each seed picks a cluster's size, latencies and snapshot interval, a subset of the faults, and 5 to
39 moments to strike, often within milliseconds of each other. In `the_promises_hold` they strike only the replicas.

- **Unlimited:** kills, clean stops, power losses (on some, on all, or at the nth write), pauses,
  partitions, one-way blocks, broken connections, full disks, clocks at half or twice the speed,
  tampering with snapshots and (without a disk budget) the archive, recoveries (rival ones, killed ones, and ones onto other
  machines), and adding and removing replicas.
- **On a minority of the machines:** emptied disks, rolled-back disks (one at a time), and damage to
  logs, notes and sealed segments. Seeds that change the membership have one such machine. One
  fault makes a disk forget what only a bare majority holds, and puts it with the replicas that lag.
- **Damage** to a sealed segment, snapshot or piece flips a bit, cuts it, removes it, puts another
  file in its place, or changes a frame and mends its checksums.
- **On one machine:** a corrupted balance in memory, in the fifth of the seeds that read nothing. A
  replica answers reads from its own memory, so until it is found out it can give a wrong balance.

## Late writes

`no_late_write` runs the same faults while six operators' clients each change one thing: a credit limit, a freeze, `snapshot_every`,
a mirror, a bank's stop, or keys. They give up one attempt in five. Any attempt, any acknowledged payment and the opening of an account are
delivered again, at any later time and to any replica. In the ledger each acknowledged change must hold until its client next
writes, and no payment is made twice. No key is listed again once it is revoked, since [a late revocation is let through](../../docs/reference/http.md#preconditions).

`no_late_plan` does the same in a service with spares and sites, under the keepers' faults. Three more clients make one machine a
replica, a spare or nothing, list and remove a keeper, and move a node between sites. A recovery may move a listed machine's seat, but
may not list a removed one. In three seeds of four, two operators approve every plan and recovery, and one operator also sends plans with
only one signature. No approved plan may be turned back, except one that lifts a stop.

## Payment ids and holds

In every run of [the keepers' faults](#keepers), three more workers pay by id, with UUIDv7s and with text. They share their orders, so
one id goes to several replicas at once, races its own cancellation, and is sent again long after, sometimes with another
amount. Every answer for an id must give the same place, at most one may call it new, and another amount must be refused.
No id may be in the ledger twice.

Two more workers send holds of up to 3 s and atomic groups, and decide the holds. A confirmation races a refusal, the deadline and its
own repeats. Each hold must end exactly once: as some decision asked if that was before its deadline, and otherwise by expiry. Every answer
must match the ledger, and none may show a hold as open once its ending was known. A group settles whole or not at all. There are no returns.

## Keepers

`nothing_is_lost_no_id` gives the cluster three or five keepers. Besides all the faults above:

- Every replica may be destroyed at once, or go back to an image of its whole machine.
- Keepers suffer kills, stops, power losses, pauses, partitions and full disks without limit, and are added and removed.
- One keeper at a time is emptied, rolled back or has its log damaged.

In the end a recovery with no flag must reopen the service, with nothing lost. Nobody hands a keeper a certificate.

`stories/keepers.rs` aims at what chance seldom finds: a forgetful keeper in a bare majority, clones that run beside the
replicas, a recovery whose own machines are destroyed, and a disaster in the middle of a change of keepers.

## A recovery that starts by itself

These services have sites, three spares and `recover_after = "1s"`. Nobody hands any node a certificate. Every 50 ms the test
follows the keepers' successions as a bank does, which must never halt, and checks that no epoch has opened under two identities.

| test | faults | must hold, besides the audit |
| --- | --- | --- |
| `has_one_successor` | Those of `nothing_is_lost_no_id`, and outages of most voters that last until a keeper is fenced, so that the next fault hits the run. One seed in five has the late plans too. | In half of the seeds no operator recovers, and the machines are never all destroyed. Payments must then resume by themselves. |
| `everyday_trouble` | A minute of these, one after another, with banks busy or quiet: the leader is killed, paused or cut off; nodes or keepers restart in turn; any links fail for up to 400 ms; pairs of keepers miss the leader in turn; disks take up to 250 ms more. | No keeper is ever fenced. At the end all replicas are lost, and a successor must open. |
| `stories/unattended.rs` | Two sites or all replicas are lost; the old leader lives on; rivals die at any step beside a roll call and an operator; one keeper is fenced; all machines go back to images; an operator's fence is withdrawn. | One successor opens, and the old replicas rejoin. A planned stop, `--hold`, a power cut everywhere and too few seats start no recovery. |

`cargo test --workspace --test simulation -- --ignored unbroken_hour` runs the everyday trouble for one simulated hour.

## Faults that stay

`payments_flow_beside` picks the fewest replicas for which [payments are promised](../../docs/promises.md#the-faults), mostly without the leader, and in a quarter of
the seeds with sites. Their disks may take up to 250 ms more for each piece of work. Each other machine may be down, restarted or paused,
have a slow or hung disk or a blocked port, be unable to call out, or be cut from any other machines and keepers, one way or both. With all
that left in place, payments must flow within 40 s, and again after 12 idle seconds.

`payments_resume` does the same for a service that recovers by itself, in `chaos/keepers/progress`.

1. It lives through a history: random faults and changes of members, planned stops, and recoveries that are killed and then repeated or withdrawn.
2. It picks a *core* for which a recovery is promised: three listed nodes, and a majority of the keepers. Some nodes and keepers are stopped cleanly.
3. The core's nodes may crash, lose their disks or be restarted cleanly. With one keeper more, all of it may lose power. Or an operator's recovery is withdrawn on only a majority.
4. Everything else is left dead, paused, slow, hung or half cut off, for good. Payments must resume within 120 s, and again after a lull.

It checks each reply and each read, but audits nothing at the end.

## Random disasters

`a_recovery_keeps` has up to three disasters in a seed. Some seeds have spares, sites, approvals, an archive or a mirror.

1. Operators' keys are rotated, their number changes and replicas are replaced. Replicas, a keeper, the mirror, backups and a copy of the
   operator's folder fall behind. A leader may be deposed with a tail.
2. Any number of machines are destroyed, emptied, restarted or rolled back. Removed replicas start again.
   Clean machines are prepared, one perhaps with a backup. A minority of the keepers may be destroyed or emptied. In half of the
   disasters most are, so that only [the last resort](../../docs/operator/last-resort.md) is left, and new keepers are prepared.
3. The operator does what each dry run's refusal says, and has the plan approved. The command is killed up to three times,
   at any step, while machines and keepers are paused, cut off or restarted. Then the faults stop, and it is repeated.

| after each recovery | holds |
| --- | --- |
| Through the keepers no loss is recorded, every acknowledged transaction is at its seqno, and no revoked key returns. | always |
| The last resort records a loss, and every acknowledged transaction up to its `after` is at its seqno. | always |
| When it reports, a majority of its new keepers holds the whole history. | unless keepers were restarted meanwhile |
| The command does not refuse behind its fence once the faults have stopped, and repeating it opens the service. | always, unless it never fenced, or restarts took away a bare majority of keepers that counted only while it ran, or a machine's `--hold`; then a new plan must open it |
| The holders of the new key are the running replicas of the directory. | always |
| The seats, the new keepers, the operators and their number are the dry run's. | under a plan, or if only the command was killed |
| So are the history, the loss, and whether banks follow. | if only the command was killed; and for a dry run just before the last run |
| The last resort loses nothing that a surviving replica, spare or keeper held. No operator or replica is one that it knew to be revoked or removed. | if only the command was killed, for the nodes in the operator's file |

No seed goes back to an earlier certificate, and a destroyed machine never returns with its data: the stories do both.

## Stories

Each file in `stories/` scripts one kind of disaster under several seeds, says at its top what happens, and ends in
the same audit. They cover wrong clocks, a power cut at each write in turn, rival and approved recoveries, 0.1.0's disks, lost
sites, dead and unopened branches, forgetful disks, waves of new disks, planned stops, changes of keys and replicas, outsiders and corrupted memory.
A story that loses payments first destroys the keepers, or rolls them all back, and goes on by the last resort.

## Keeping it deterministic

`a_seed_replays_exactly` runs seeds twice and compares when each message arrived. To keep it passing,
code in a replica takes time from `tokio::time`, randomness from `Setup::start` (a mirror from its `chance` module), and keys from
`Vault::generate`. It blocks only through `tasks::offload`, writes files only on the calling thread,
and never acts in a hash table's order. Tokio's own choice of which task to wake is seeded through
the flag in `.cargo/config.toml`; setting `RUSTFLAGS` overrides that file.
