# Keepers

[The manual](../../docs/overview.md) says what keepers are for. This page says how they work. Figures are for five keepers.

| part | where |
| --- | --- |
| the decisions, which [the model](model.md) calls too | `rules::keepers` |
| the keeper | `node/src/keeper` |
| its ledger, and the upkeep that it shares with replicas | `local::AppendOnly`, `local::Upkeep` |
| the leader's side | `node/src/engine/keepers`, `engine/release/kept.rs` |
| what replicas and spares say of a silence | `node/src/replica/pleading.rs` |
| the calls | `protocol::keeper` |

## A payment's path

1. Raft commits a block, as in [Consensus](consensus.md#a-payments-path).
2. The leader sends it to every keeper, with a signed [committed statement](../../docs/formats/signed.md#committed).
3. The keeper checks it. While it syncs it, it executes it and looks its ids up. It answers after that verdict.
4. With three answers, the leader *releases* the block: it applies it, and replies to the bank.
5. A later block's header tells the keepers of the release; on a quiet ledger, a signed checkpoint does. Only then does a keeper seal the block, or show it in its status and lineage.

A keeper gets only what Raft has committed. So it has no terms and no votes, never cuts its log, and no election needs it.

Each keeper has its own connection and pipeline, of up to 64 messages and 32 MiB. A slow one fills only that. A payment therefore waits for one round trip and two syncs, at the third-fastest keeper.

A keeper's log always ends with a block that has transactions, and is named by that block's seqno and root: its *end*. Other entries, such as empty blocks and memberships, travel with the next such block. They are released once three keepers, asked after the commit, show that they hold the block before them.

## What a keeper checks

| before it syncs | what that stops |
| --- | --- |
| The sender's own key is a replica's, by the keeper's log. | a copy of the service key that left with a removed replica |
| The service key signed each block, and the entries as committed. | a deposed leader's blocks; altered entry ids or memberships |
| The entries extend its log, by root. | a clone's or a rolled-back leader's history |
| Each change of the directory has its [approvals](../../docs/operator/approvals.md). | an intruder who names his own keepers or operators |
| Each roster and list is of this identity. | a list that needs no signatures, since it claims to be another identity's first |
| A majority of the keepers signed each policy. | an intruder who tells banks that his keys are the operators' |
| It has no leaf that belongs in an opening, and no operator's version that is yet to come. | a spoilt chain, or spoilt preconditions |
| No digest or root of a run differs from one that the keeper has made. | a forged snapshot or run that the ledger vouches for |
| The segment is not far beyond [its bounds](../../docs/formats/segments.md#bounds). | a keeper that runs out of memory |
| It is not fenced. | an identity that a recovery has ended |

Entries that fail a signature or an approval raise an alarm. Where one operator's word is enough, a change carries no signature, so keepers cannot tell it from an intruder's.

A block that is dated over ten minutes ahead of the keeper's clock waits, unless the ledger is that far ahead already. The keeper takes it from another keeper that holds it. Each answer tells the leader the latest time that the keeper takes, and the leader keeps to a majority's. If all clocks go back with a block under way, payments wait for its time, or for a recovery.

## The verdict

A keeper *holds* a block once it is synced, executes, and uses no id again. Only then does it pledge it, and show it in any answer. After a start it holds at once what it had pledged, restores its state from that part alone, and judges all that is not sealed again. If [a start dies of the rest](../decisions/entries-beyond-the-pledge.md), the next sets that aside.

| what it finds | what the keeper does |
| --- | --- |
| The block does not execute. | Its own memory may be wrong, so it restores and tries again. If that fails too, it raises an alarm and cuts the block off. |
| An id was used before, and [cannot have been forgotten](ids.md#forgetting). | It raises an alarm and cuts the block off. |
| It cannot look the ids up, and no other keeper answers for it. | It raises an alarm and holds the block. It seals it only once it has looked them up, or a majority holds it. So a majority must be able to. |
| A block that it holds fails later. | It takes no more entries, and a [recovery](recovery.md) ends the log before that block. |

It takes a return's original on the leader's word. So it does with digests and roots that it has not made yet, or made before it started.

## Answers

Every answer has the keeper's end, whether it *counts*, whether it is fenced, and the newest *start number* that it knows of each keeper. An answer helps towards a majority only if all of these hold:

- The keeper counts, and is not fenced.
- No other answer knows of a later start of that keeper.
- Its end lies in the leader's log, by root.

A **read** asks the keepers for their ends, beside Raft's confirmation. It waits until this leader has released the ends of three. If a clone has acknowledged a payment, three keepers hold it, and this leader never will.

A **new leader** sends no entries until three ends lie in its log. After a second or two without three such answers, a leader refuses requests, and its status says which keepers are silent, fenced or ahead of it. Restarted replicas apply nothing until something is released, so rolled-back ones stay closed. A leader that reaches too few keepers hands over to one that reaches enough.

The leader also asks each keeper twice a second whether it holds all the history and its ids. Only the status and its alarms go by that.

A time that a [statement](statements.md) makes final is a transaction, so keepers hold it like any other.

## Waking

A keeper cannot tell a restart from a rollback, so after every start it does not count. It takes entries all the same.

1. It stores a new start number, and greets the other keepers with it.
2. Each stores that number, and replies with its end, its fence and its record of a successor.
3. The keeper copies the highest fence and record, and fetches the entries up to each end.
4. It counts once it holds the ends of three of the other four that are *whole*. They need not count themselves, so all wake after a power cut.

It need not hold an end that comes before, or parts from, what its own disk showed to be released when it was loaded. In a lull it notes the release of its last block for that. Nor need it hold a rival of [what a majority held while it counted](../decisions/rival-last-blocks.md).

A keeper is whole unless it knows that it may have held more. After each sync and verdict it notes its end beside its key, in `pledge`, and syncs
that before it answers. It also syncs there each change of its fence or record. So it knows a disk that was cut, emptied or put back, as it knows a damaged one. Such a keeper asks for more before it wakes,
since one of the three may be an image: they must count, or it must hear all four. New keepers wake each other only while their logs show
nothing that keepers have released. Such a keeper first greets with no start number, and takes itself for emptied if another knows one of it.
So does a whole disk with no pledge. The pledge stands still while a keeper is not whole.

If the entries reveal a later list, a majority of that list is needed. If a reply shows a successor that the keepers signed, the keeper goes on under it. Operators' approval alone moves no keeper.

Until it counts, or has held its ledger for 3 s, it cannot know who has been listed lately. So it tells an unknown key `catching_up`, and lets a recovery's step wait.

A keeper that counts greets the others twice a second, and so learns that it lags, or has missed a recovery or a withdrawal. If one does not know it, it shows that one the signed lists and successions that lead to its own.

## Catching up

| the keeper's log | what happens |
| --- | --- |
| behind | The leader sends the rest, from memory or from segments that it has sealed since it started. |
| further behind, or the leader cannot reach it | It fetches from another keeper what that one knows to be released. |
| further still | A keeper shows that its history holds this end. The keeper copies that one's open segments, restores from a snapshot, and refills the history meanwhile. |
| so far behind that the others cannot read that part | It gives way as a branch does, with no alarm. |
| missing or damaged | The same, from any keeper. It then wakes again. From a replica it takes only an opening, once it is [enlisted](#new-keepers-for-an-old-ledger) or handed a new certificate, unless its certificate names no keepers. |
| one recovery behind, with the state in memory | It reads the opening and the entries before it from another keeper's files, and keeps its state. |
| on a branch | Once three counting keepers hold a conflicting block, it moves its log to `set-aside/`, copies theirs, raises an alarm and wakes again. |

No replica's word takes anything from a listed keeper.

Its [upkeep](history.md) is a replica's, with two differences. It writes nothing to the archive. And under a disk budget it drops a segment only after reading it back from there itself. What restores the state always stays. A replica signs the receipt of each snapshot and issues the HTTPS certificate, which the keeper stores. After a recovery it uses the old one until it has the new, so that it can show banks the way at once.

## The list

Operators *name* keepers in the directory, with the approvals that any change needs. An identity's signed *list* says who counts, and only a recovery changes it.
`rules::keepers::lists` decides, and `replica/unattended/changing.rs` is the leader's side.

1. The leader feeds each newcomer. That fetches the history and the ids, and wakes among the listed keepers, where its answers count for nothing.
2. The leader picks the next list. Those who stay are a majority of it, and so are those who count and have caught up. None leaves before all have joined. It waits while any replica that runs takes over 200 ms for a sync.
3. Each listed keeper that has seen the names released gives the leader a report, as for a [silence](#silence), whatever `recover_after` is.
4. The leader runs [an unattended recovery](unattended.md), whose opening has that list. The old list records and signs it. Replicas keep their seats if enough of them answer.
5. The newcomers read the opening from the others, and count at once.

If the leader dies behind the fence, another node finishes the recovery, with the old list unless the new one was recorded. The next leader then tries again. A successor that does not open within 5 s is recovered in turn.

A keeper that woke when the successor was already recorded wakes again among the new list, since it may have served that successor before a rollback. Start numbers rise with the epoch,
since those who stored an earlier one may have left.

Release 0.5.0 logged new lists within an identity. One of those that is not known to be released needs a majority of the list before it too. A change waits while any node that answers runs that release.

A keeper signs only a [policy](succession.md#approved-by-the-operators) that its own released directory calls for.

A record carries the signed reports and the approval of the attempt that made it. A keeper judges it by those before it signs, since one keeper's report is all that shows such a record.

## New keepers for an old ledger

The opening of [the last resort](../../docs/operator/last-resort.md) or of an import names keepers that did not keep its parent, so no keeper signs for it.
`rules::keepers::founding` decides who may join, `keeper/enlisting.rs` is the keeper's side, and `recovery/src/machine/{last_resort,founders}.rs` the command's.

1. Before the fence, the last resort asks each keeper whether it is *vacant*: it is not whole, or holds only such an opening. Any other keeper moves only on the keepers' signatures.
2. Once the certificate is published, the command *enlists* each. The keeper goes on under it as a new one, copies the replicas' log, and wakes with the others. The service then opens.
3. The command asks again until a majority lacks no history that a replica has.

A rerun finishes a published identity if its keepers can still found it, and goes through them if they count. Otherwise it is one more last resort.

Only format 4 can name keepers, and an upgrade must close a segment, which no opening does. So a ledger in formats 1 to 3 first gets a *bridge*: an identity
with no keepers that never opens. Each of its replicas ends it with the same upgrade block, and the same run recovers it in turn.

## Silence

With `recover_after` set, the keepers say when a recovery may start by itself. `rules::keepers::unattended` decides, and `keeper/silence.rs` keeps the time.

1. A leader that can commit adds a *pulse* to its messages, at least ten times a second, however slowly they are answered. It stops if the keepers are fenced or ahead of it, or too few have worked for 15 s. Silence runs from when a majority of the replicas last answered it.
2. Every replica and spare keeps a question open at each keeper. The keeper answers it at the instant that the silence reaches `recover_after`, with a signed report. The answer also has all that a recovery's first look would find.
3. Three fresh reports let that node fence. A report is fresh if it quotes a random number that the judging keeper issued in the last 8 s, so no clocks are compared.
4. The keeper stores the reports with its fence. From then on it raises an alarm and hands them to any listed node, which can finish the recovery.

| what happens | the keeper |
| --- | --- |
| It does not count, was paused, or no replica or spare has reached it for 1.4 s. | counts none of that time |
| A replica hears enough others for an election or a roll call. | waits 15 s more |
| It has heard no leader for 400 ms, and a node's next question says that it hears one, and a majority of the replicas. | waits 15 s more, for a hand-over |
| So many replicas say that their disks are full or hang that no majority is left. | waits for neither of those |
| A replica runs with `--hold`. | reports nothing until 5 s after that ends |
| Clean stops leave no majority of the replicas that were at work, or its own leaves no majority of the keepers. | notes that on disk, and reports nothing until the next pulse |
| It has noted that, and those replicas all run again. | waits 15 s, for any that were stopped earlier |
| It has noted that, and others have seen the service go on, or fall silent unannounced. | forgets it |
| It followed such a recovery in the last five minutes. | doubles its wait, up to 64 times `recover_after` |
| Operators have fenced it. | reports nothing and takes no node's step, until they finish or withdraw |
| Another node holds its fence, and has called in the last second. | refuses a later round |

The keeper records a node's successor only if that loses nothing, rests on no attestation, and seats three listed nodes or a majority of the replicas. Its opening may only move nodes between
replicas and spares, and take a step towards the keepers that are named. An operators' plan for an earlier identity stays valid if only such recoveries came since.
