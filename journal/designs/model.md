# The model

The models use [stateright](https://docs.rs/stateright). Every decision in them is the product's own, from `kedge_rules`
or the recover command; they supply Raft, the messages and the faults. A safeguard is left out in a model's use of the
rules, or by a switch in `rules::safeguards` that only tests compile.

```
cargo test --workspace --test model                              # after any change to the rules
cargo test -p kedge-node --test model -- --ignored --nocapture   # deeper: about 25 minutes on 8 threads
cargo test --workspace --test keepers_model                      # the keepers' rules
cargo test --workspace --test keepers_model -- --ignored         # deeper: about 15 minutes of processor time
```

## Keepers

`crates/rules/tests/keepers_model` runs `rules::keepers` on three or five [keepers](../../docs/overview.md). A leader there stands for
all its replicas. A second one, which writes other blocks under the same entry ids, stands for replicas that were cloned
or rolled back. Keepers restart, are emptied, or go back to any earlier block. Any answer may be late or lost, and a leader
or a recovery may stop anywhere.

| promise | is broken when |
| --- | --- |
| nothing is lost | a published successor lacks a block that its parent released, even later, and its link admits no loss there |
| one history | two blocks are released at one seqno |
| fresh reads | a leader answers a read without a block, or a successor, that was released before the read arrived |
| one successor | two successors of one identity are published |
| records have logs | a keeper has the record of a successor, but not the log up to it |

Each search is exhaustive within its bounds, and must reach a goal, such as a successor's payment. `--nocapture`
prints its size, and the steps by which each safeguard's absence breaks a promise.

| search | keepers | safeguards whose absence it finds |
| --- | --- | --- |
| clones, reads and a rollback | 3, 5 | a restarted keeper waits; it hears a majority of the others; it copies their logs; starts are numbered; ends are compared by root; a read awaits the keepers' ends; only a majority displaces a branch |
| every keeper restarts; two rollbacks in turn | 3 | |
| new keepers found the list, and a rollback; two are installed afresh later | 3; 5 | a new keeper wakes another only while the log shows nothing released |
| new keepers found the list, and two are installed afresh at any time | 3 | a new disk asks the others for its past |
| any keepers are damaged at once; one beside a rollback | 3, 5 | a damaged keeper wakes nobody; it allows for a rollback among those that wake it |
| a restart and a rollback beside a dead branch | 3 | |
| a recovery beside a running leader, and a rollback | 5 | a bare majority must have kept running; a waking keeper copies fences; a fenced keeper confirms nothing |
| a recovery beside a longer branch | 5; 3 with a rollback | a keeper on another branch does not vouch for the chosen log |
| operators choose among branches; the same with a rollback, or a second run | 3, 5 | a dead branch parts from a release; a loss begins where the branches part |
| rival recoveries | 5; 3 with a rollback | a waking keeper copies records; only an attested keeper skips waking |
| a successor pays and is recovered, and a rollback | 3 | a waking keeper follows successors |
| a recovery replaces a keeper, beside a rollback, payments or the operators' run; one joins while two are dead | 3; 5 | a keeper that woke late wakes again; starts rise with the epoch |
| a list that 0.5.0 logged, beside a recovery or a rollback | 3, 5 | both lists must agree |
| fetches fail | 3 | a record is made, and copied, only with its log |
| two keepers are down and a third restarts | 5 | an attested recovery makes its keepers count |

Three more searches show limits. Three keepers lose a payment if one is emptied and another rolled back. A keeper that understates what it holds defeats a recovery that hears three, but not one that
hears four. And a recovery that fences only a minority cannot rule out a rival, so `--without-keepers` always records a possible loss.

It leaves out Raft, signatures, approvals, time, and entries without transactions.
[The simulation](simulation.md#keepers) has all of those. A keeper fetches a log, or asks who holds a rival one, in one step.

### A recovery that starts by itself

The model has no clock. Any keeper may report silence at any moment, although the leader lives and releases, and all reports may lapse
at any moment. Replicas that a roll call reopens are the leader, or its clone if their disks are older. Three more promises are checked:

| promise | is broken when |
| --- | --- |
| only after silence | a node raises the first fence without fresh reports from a majority |
| operators outrank | a node's run gets past the fence of operators who had enough keepers first, and have not withdrawn |
| it can be finished | every run dies, the faults end and the operators withdraw, yet one more node cannot publish a successor |

| search | keepers | safeguards whose absence it finds |
| --- | --- | --- |
| a node beside a living leader, and a rollback | 3 | only operators attest disks |
| reports are made and lapse, and a restart spreads the fence | 3 | a majority must report; reports are fresh; one fence makes a recovery due |
| rival nodes that die anywhere; the same with a roll call and the operators' run | 3 | |
| operators against a node, and a rollback | 3, 5 | the operators' fence suspends nodes; a waking keeper copies that |
| operators take over, or withdraw, perhaps late or beside a rollback | 3 | a withdrawal has a ballot, and spreads |

The deeper searches add two restarts, rivals with reports and a rollback, and the roll call with five keepers. Seats, the waits and the
other nodes' part in a run are left to [the simulation](simulation.md#a-recovery-that-starts-by-itself).

## A break-in

`keepers_model/break_in` models an intruder with every replica and the service key: as a leader, as the runner of a recovery, and with banks' signed orders.
**It describes a design, not the product.** Only fences, majorities and the choice of a log are the product's. Each `Guard` there is a check that keepers would
have to make, and [the journal](../decisions/a-break-in.md) has what each search found.

## The recover command

`crates/recovery/tests/model` drives the command's [state machine](recovery.md) with its real messages, dry runs included.
It tries every order of fences, confirmations, records and faults; other calls are answered at once.

| search | safeguards whose absence it finds |
| --- | --- |
| through keepers: a leader that still pays; a run that dies anywhere; rival runs; two keepers ahead behind a cut | records are adopted |
| through keepers with rival branches, the archive's among them, and a run that dies anywhere | a dead branch parts from a release; the loss begins at the parting; a keeper keeps its branch until it follows |
| rival last resorts; two runs of one plan | lower ballots are refused; records are durable, and adopted |
| a last resort dies anywhere, and a disk is lost | |
| a deposed leader's entries on a spare (Raft's Figure 8) | commit points rank before terms |
| a clone's history in the archive | the loss begins at the parting |
| a late upload; an unmounted archive | the archive is asked again; unread is not empty |
| going back to an earlier certificate | the loss begins where the successor left |
| a later epoch in the archive | dead branches are passed over; successors are heeded |
| a removed replica | the removed have no veto |

## Restarts

`crates/node/tests/model` has Raft too, under one identity.

| property | is broken when |
| --- | --- |
| no acknowledgement is lost | a leader commits something else in an acknowledged entry's place |
| no two services are open | a term has two leaders |
| no loss is reported | within the survivable faults, a replica refuses a leader's log |
| no committed entry is dropped in silence | beyond them, a disk that counts gives up an entry that it knew to be committed |
| there is always a way to reopen | from some state, with faults over, the service does not reopen by itself when it should |

The faults are restarts, planned stops, power cuts, emptied disks, disks rolled back to any earlier entry, and lost and
delayed messages. One replica may be replacing
another meanwhile. Each search is exhaustive within a budget of these, up to the symmetry between
replicas, and must reach stated goals, such as a commit after a roll call.

| search | replicas | safeguards whose absence it finds |
| --- | --- | --- |
| restarts and lost disks | 3 | starts are suspect; suspects do not vote; suspects do not acknowledge; the barrier is committed; emptied disks do not count; the roll is called; the roll call's extra disk |
| a forgotten vote | 5 | a promise suspends |
| a rolled-back minority | 5 | suspects do not vote |
| restarts during a replacement | 3 + 1 | the log is held before voting |
| two rollbacks in a roll call | 5 | entries and votes are pledged; the pledge outlives the disk; pledges yield only when every voter has answered |
| a minority's images beside a silent replica | 5 | silence is no restart |
| a planned stop | 3 | a token is good once |
| two planned stops | 3 | suspects leave no token |
| a token beside a second leader | 5 | vouching voids the token; the leader is confirmed (with one more entry) |
| two rollbacks, beyond the promises | 5 | committed entries are kept |

`outsiders.rs` is a small model of its own: one replica that restarts and forgets, while a replaced
and a removed machine show it false grants. It finds the absence of each of these: grants are the
anchor's; the parent's directory grants nothing; suspects send no key; the removed grant nothing.

`waves.rs` is a model of its own, of [disks replaced in waves](history.md#the-note).

`voters.rs` changes the voters several times, while any disks go back to any entry and removed machines run on. It finds a roll call
of replaced voters if there are no marks, if they wait for the commit, or if they are rolled back with the machine.

`approved.rs` is of the recoveries that only operators approve. Its banks run the real verifier on real
signatures. Nobody follows a drill, a dangling identity, too few approvals, a lapsed plan or a second successor,
even against a thief of the retired keys, three replicas' and one operator's. Each of 13 safeguards' removal is
caught. Its machines act in groups, and asking whether the parent commits is one step.

## What they do not cover

- Timers, and who acts when. It shows that a way to reopen exists, not that the replicas take it.
  The simulation and [the checker](checker.md) test that.
- Raft's library, bytes on disks, and the restore itself. A follower takes the leader's whole log in
  one step, and a request is not delivered once its sender has restarted.
- A token's confirmation is one step, a leader can always be compared with, and no term is used
  again for other entries. The simulation covers the last, and the spreading of a loss.
- More than one change of membership among elections.
- The search for dead ends is skipped in the largest searches.

One state is known to need the operator although all disks answer. With three voters, a replacement
is half done, a new leader knows nothing of it, and that leader's disk is lost when only the joining
replica has its first entry. Nobody can then win an election. A recovery reopens the service and
loses nothing.
