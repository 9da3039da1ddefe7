# Disaster recovery

A recovery ends one identity and opens its successor. The operator's command can be killed at any point or run twice at once. No safety argument rests on what it keeps. For the commands, see the [runbook](../../docs/operator/disaster.md#recover).

A plan's `Kind` is fixed before the first call: through [keepers](../../docs/overview.md), which this page follows and a listed node can [run too](unattended.md); [the last resort](#the-last-resort); a drill; or an import.

| code, in `crates/` | job |
| --- | --- |
| `recovery/src/machine` | the command as a state machine: replies, timers and each node's health in, calls out. The [model](model.md) drives this very code |
| `recovery/src/machine/keepers*` | what it asks of keepers, and makes of their answers |
| `recovery/src/machine/{last_resort,search,witnesses,archives,successors}.rs` | the last resort's judgement |
| `recovery/src/{driver,detector,timers,seats}.rs` | sockets and the clock; the one failure detector; every duration; who votes afterwards |
| `node/src/keeper/recovering`, `node/src/replica/recovering` | a keeper's part; a replica's or a spare's |
| `rules/src/{keepers/recovery,histories,opening,approvals,fence}.rs` | the decisions |

## The steps

Identity A has five keepers. Every replica and spare is destroyed, and three empty machines run. Keepers `k1` to `k3` hold the last acknowledged payment, seqno 900. `k1` also has 901 to 905.

| step | what happens | if the command dies after it |
| --- | --- | --- |
| look | Keepers report their ends and the directory. The new replicas check that they can write, and reach each other and `k1`, and that a leader among them would reach three keepers. A dry run ends here, or [stages](#staging). | Nothing has changed. |
| fence | Each keeper checks the approvals, notes ballot 1 on A durably, executes all that it has, and signs a report. Any old replica that answers stops too. | The service is closed until the next run. |
| restore | The new replicas build the state at 905: from memory if they have one, else from the keepers' files and the archive. Meanwhile each keeper syncs and executes up to 905. | The same. |
| mint | One new replica makes key B, the link "A ends at 905; quorum, 5 of 5" and the opening block. The others fetch the key, check the opening and store it. | B dangles, and is ignored. |
| record | Each keeper checks B, stores its opening, notes it as A's successor, and signs. | The next run records B again, publishes it and opens it. From another folder it recovers from B, and needs no machine that had B's key. |
| publish | A's certificate is kept as `service.before-B.pem`, and B's replaces it. | The next run shows the keepers their signatures, and recovers from B, or under the same approvals opens it. |
| open | The keepers go on under B. Its replicas store the keepers' signatures, hold a roll call, and commit. | Any replica that has the anchor opens by itself. |

Payments 901 to 905 are kept, and a bank that resends them gets their results. What only replicas had is dropped, since nobody was told of it. No mirror is asked, and the archive is searched only if the keepers hold rival branches or a replica has word of a successor.

## Staging

A dry run that saves a plan has each new replica that has no log restore the state ahead (`recovery/src/staging.rs`). Nothing is fenced or written.

1. The keepers let those machines read their files for an hour, or until the key that ran the command is revoked.
2. Each machine reads one keeper's open log, verifies it, and restores the state at its start. The machines [share the fetch](restore.md#the-fetch).
3. It executes the log as a follower would, and commits nothing. It keeps all that in memory for an hour. A further dry run renews that, and reads only what is new.

Behind the fence, a machine treats that log as a replica does its own: it cuts or extends it to the chosen end, which must have the chosen root.

| meanwhile | the run |
| --- | --- |
| Nothing has happened, or the open segment has grown. | fetches and executes the new entries, and commits the log. Whatever differs from the chosen log is rolled back |
| The keeper that was read does not answer the fence. | fetches the log again, and keeps the state if it starts there |
| The keepers have sealed that segment, and taken more. | fetches the new log, and applies the deltas of the segments between |
| The identity, `--snapshot` or `--receipts` differ; the machine has restarted. | restores as if there had been no dry run |

The trial of `--snapshot` before the fence is this very restore, on any machine: a second one joins it, and another calls it off. A node that still serves drops that state once its log has moved on.

Staging leaves out `--full-replay`, and a ledger of over 250,000 transactions that has no snapshot.

Through keepers, no file of the state is copied before the opening. Each replica then writes a snapshot from memory, and its status has no `snapshot_seqno` until that is done.
If it restarts sooner, it restores from the keepers, which always hold what restores their own state.

## Which log

A keeper is a *witness* of a log if it holds nothing beyond it, by root. The recovery takes the furthest log that has enough witnesses. An emptied keeper is none until it has caught up, nor is one on another branch. An end that cannot be read is [passed over](../decisions/unread-ends.md) if it lies before a witnessed point.

| witnesses, of 5 | the link says | recovery |
| --- | --- | --- |
| 4 or 5 | `quorum` | goes ahead, even if all have restarted and one was rolled back |
| 3 that have kept running | `majority_running` | goes ahead once no other keeper that lives can answer, or after 15 s; after 2 s if the others' disks hang |
| 3, with `--disks-intact` | `majority_attested` | goes ahead, and makes those three count |
| fewer | | is refused with `too_few_keepers` |

A report ends before a block that does not execute. The recovery is also refused if a replica or spare shows the service's signature on an acknowledged transaction that the chosen log lacks, by root.

Keepers that alone hold the furthest log are passed over, as if they were down, if the other keepers or the new replicas cannot get that log and the others are enough.

A fence carries the ends that the look found, and each keeper says which it holds. So the comparison takes a round trip of its own only while logs still grow.

No key signs a segment's head. If too few of the new replicas restore the same state, they try again from files. Each then compares its log with the others', and takes one on which two agree if none agrees with its own.

### Rival branches

A report also says how far its log is released. If no log has enough witnesses, an operator's recovery goes on by `rules/src/keepers/branches.rs`. An unattended one refuses.

| the reports show | the recovery |
| --- | --- |
| a release on one branch, beyond its parting from the others | takes it with no loss, and counts the others' keepers as witnesses |
| no such release | takes the branch with the operator's floor, or the archive's end, or else the one that most keepers hold. The operators accept a loss after the last block that the branches share |

A keeper on another branch restores the chosen log beside its own, and gives its own up only when it follows the successor.

### The sealed history

Witnesses prove only the ledger's end. So a dry run, and a run once the service is open, asks one keeper for its sealed segments. If that one lacks any, it asks the other keepers, the machines
and the archive (`recovery/src/survey.rs`). A keeper answers by what its upkeep has verified. Each node reads up to 64 MiB of the rest, and goes by names and lengths beyond that (`node/src/sealed_history.rs`).

| `history` | the verdict |
| --- | --- |
| `whole` | `nothing is lost`: some copy of every segment was verified, or has just passed its checksums. Damage since the last scrub is not seen |
| `listed` | every segment is there, but not all were read |
| `incomplete`, `unchecked` | names the seqnos that are missing or damaged, or that a silent source may have |

The link records nothing of this.

## What a keeper checks

A keeper with any doubt records nothing, so a later run can trust every record.

| it checks that | or else |
| --- | --- |
| the caller is an operator, and enough have approved, by its own directory | one operator closes the service |
| listed keepers signed the reports under this ballot, and its own choice from them ends where the link does | a command hides the keepers that hold a payment |
| no report shows another successor with a higher ballot | two successors are signed |
| the opening follows from the state that it has executed | a false state is signed for |
| the replicas are the plan's, and enough of them say that one of them minted the key | a command brings a key of its own |
| the opening changes only replicas, spares and sites, and the certificate names the same keepers, or [a step](keepers.md#the-list) towards those that operators have named | the minter adds an operator, or takes the keepers away |

## The last resort

`--without-keepers` is refused while enough keepers answer, or one turns the caller away. It takes the furthest history that the anchor signed, always records a possible loss, and opens with
[new keepers](keepers.md#new-keepers-for-an-old-ledger). Its plan says so by the fingerprint `ff…ff` in `supersedes`. It is also the only way on if the replicas are lost between logging the first list and its reaching the keepers.

1. Every machine, and every old keeper that answers, reports its log and searches its own files; one searches the archive. A mirror is only a witness.
2. The machine with the highest term and size is asked whether its history holds every other source's end, by root. If not, it reads them all and [ranks them](ledger-end.md).
3. It restores that history before the fence. The seats, and the keepers that are removed, go by its directory and by [nothing unsigned](ledger-end.md#what-nobody-signed). If a gap defeats the restore, the search is made again without what lies beyond it.
4. Behind the fence the search is repeated, and once more just before the mint. A further history begins a new attempt under the same approvals.

No loss is named or accepted while a replica cannot read its disk or turns the key away, or while an archive is unread and the plan lacks `--without-archive`.
A plan's *floor* is the highest commit point found. Where histories conflict, a disk that served wins unless `--floor` names another.

All of the chosen history is kept. The loss is recorded after the lowest of these:

| seqno | why |
| --- | --- |
| the last that is known to be committed | what follows may be a deposed leader's, whose seqnos other payments took |
| where a conflicting history parts | banks may have been told of either |
| where a successor that is passed over left, or the branch of the operator's own certificate | the same |
| where the identity began | if a witness conflicts, a successor was published or is superseded, or a disk that served cannot be compared, and nothing shows where |

The fenced machines record the successor, as keepers would: all of them, and one more than a majority of the new replicas. A later run that finds that record finishes it, refuses with `stale_identity` if it has opened,
or abandons it under an accepted loss. The fence also ends every identity that the run passes over.

A drill or an import asks no keeper of the history that it takes, and its opening removes them all. Emptied machines know no operators, so the command itself checks an import's approvals, and that its keepers are empty.

Each new replica tries `--snapshot` or `--full-replay` before the fence. One that the ledger does not list may read no log yet, and checks only that it has the named file. Through keepers, `--receipts` are tried only behind the fence; if they fail, run again without them.

## What the operator's folder keeps

| file, beside `service.pem` | holds |
| --- | --- |
| `service.before-B.pem` | the certificate that B succeeded |
| `service.recovery-B.json` | B's link, the keepers' signatures for it, and the notices of all losses up to B. Until a command has reported it, also the loss or the bare majority, the warnings about the history and the nodes dropped, which a rerun repeats |
| `service.minted.json` | what the minter gave for the identity that is about to be recorded, with which a rerun opens it |
| `.service.pem.published` | each identity that was published here, which the [clients in this folder](../../docs/formats/client-files.md) take as accepted |
| `service.plans.json` | each recovery's plan that was made here, by its hash, by which `--supersede` tells a plan from a successor that no source shows |
| `service.opening/` | After the last resort, B's opening and the last segments, if no archive had them within 5 s. A recovery that finds no ledger, or one with a hole, copies them to one machine, even in a dry run, and refuses if none can store them |

## Timers

No step waits for more nodes than it needs, and none has a limit that a slow disk or link could reach. A finished handshake or any answer is a sign of life.

| wait | for | length |
| --- | --- | --- |
| dark | a node's first sign of life | 250 ms, or 500 with no plan; three times the slowest node's, if that is longer |
| quiet | its next one, asked for every 200 ms | 0.8 s, for a mirror from its handshake or call; doubled with each new attempt; 5 s while any machine restores |
| gone | the same, where the node cannot be done without | 15 s |
| step | a live machine whose disk hangs; a restore has no limit | 120 s |
| folder | a read of an archive in a folder; once one is given up, all fail for 30 s | 20 s, and 1 s for each MiB up to 64 |
| `Disks` | more reports after the first, before other sources are asked | 30 ms |
| `Latecomers` | in the last resort's dry run, the dark machines that have not refused the connection | 2 s |
| `Unheard`, `SlowLooks`, `SlowFences`, `SlowKeepers` | further reports, with enough in | half the time so far; 250 ms for the others |
| `SlowReplicas` | in an unattended run, a live replica's report, before another node gets its seat | 2 s |
| `SlowSeats` | in an unattended run, a seat's fence, mint or install, before another node gets the seat | 5 s |
| `Opening` | a published successor, before a rerun fences it under the same approvals | 1 s |
| `Margin` | a fourth keeper that lives, with only three in | 15 s |
| `HungKeepers` | that keeper to answer a look behind the fence, which needs a write | 2 s |
| `Lineage` | the new replicas' word that they have opened | 15 s |
| `HandOver` | the opening, before the spares and any replica that missed it are sent the anchor | 0.8 s |
| `SlowOpenings`, `Aftermath`, `Archive` | the other replicas; unseated nodes; the opening's upload | 0.25 to 1 s; 250 ms; 5 s |

A real run refuses, or shrinks the service unasked, only once every call to a dark machine has failed. If a step needs a quiet machine and the others would do, the command begins a new attempt, four times at most. So it does if too few replicas get the key from its minter, or if the keepers cannot get the chosen log and are enough without its holders. It does so twice for one that falls quiet before the choice. That is a second run in all but name, so it needs no safety argument of its own.

Nodes that miss their leader keep calling each other. A machine that they all find silent is dark at once. Only an unattended run takes their word for a link; an operator's has each tried again.
Otherwise, with dark machines, each dry run takes one `dark` wait. A run waits for it before its fence only if a replica loses its seat and a listed spare has not answered.

## Who may recover, and who serves afterwards

The recovered ledger decides. Through keepers nothing else does, and the operators stay as they are. For the seats, a recovery through keepers that has too few of the replicas' disks is like one with a loss, unless most replicas still serve. Until it is restored, a replica goes by its note of the operators, which lies beside its key, then by the changes in its log, then by the word of a peer that is further on.

| the caller | the operators afterwards |
| --- | --- |
| is listed by the ledger, or by a signed policy or a note from later than its end, under this identity or one that followed it. The note is a listed node's, or a new replica's that enough of the ledger's operators have named | those listed |
| is in the `operator.pem` of a node that was started with `--hold`. That node has no note, or the file has changed since, to a key that its notes never listed | the caller alone, with a warning |
| is neither | nobody: the recovery is refused |

With [approvals](../../docs/operator/approvals.md), the fence carries the plan, and no replica installs or signs for anything else. A plan goes by the directory at the end of the chosen history. Its version is the highest that the history, a machine or a signed policy shows; the minter takes one beyond its ledger's only from such a witness.

The new replicas are those named with `--onto`, or else the recovered directory's. Spares take the seats of dead ones, up to the full strength: first one with the only copy of the history, then warm ones, then those of the site with the fewest seats. A dead replica keeps its seat only if the others are enough without it; with a loss, only if no other machine answers at all. Otherwise the service shrinks, to three at least, and only with a loss, a plan or `--disks-intact`. Where a dead replica loses its seat, the dead spares are removed too. Unless it is named, a machine gets no seat if it was removed, or has served, is not in the recovered directory, and did not join after that history's end. A site that the directory names outranks the operator's file, with a warning. A key that a note makes an operator's loses any other role, and one that has another role gets no seat. A key that any believed machine has seen revoked is taken from no note, nor from the ledger if that machine's note is a later identity's. If too few operators would remain, that note's operators are taken. A plan places each spare that it keeps, and its run removes none of those.

Only machines in the operator's file are sent any step that changes something. The directory's other replicas and spares are looked at, and are dead if silent. If such a replica is running, no loss is offered.
