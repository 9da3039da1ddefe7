# The books

`kedge-books` holds the payment rules and the state, and does no I/O. Its bytes are in
[transactions](../../docs/formats/transactions.md) and [states](../../docs/formats/state.md), and its speed in
[performance](../measurements/earlier-figures-books.md).

## One executor

Leaders, followers, mirrors, restores and `synth` all run `Executor`, and all reach the same few
functions in `executor/rules.rs`.

| call | who | does |
| --- | --- | --- |
| `execute_stamped` | the leader | requests to a signed block and replies |
| `execute` | an opening | the same, repeating the time before it |
| `replay` | followers and mirrors | executes a block again; checks each outcome, the root and where the segment ends |
| `replay_hashed` | a restore | the same for a whole segment that is already hashed, [on every core](restore.md#moving-forward); an error spoils the executor |
| `apply_all` | a restore | skips segments by their deltas, a chunk of accounts to a thread |

A payment is judged in two steps. *Planning* looks up both accounts and checks all that depends on
their terms and limits. No payment changes those, so planning runs ahead, in bulk and on any thread.
A plan is made again if an account was opened or changed earlier in its block, and a block that
changes a limit, or has any optional part but ids, is never replayed in bulk. *Settling* moves the balances, in order.

## Holds, groups and returns

| rule | in `executor/` |
| --- | --- |
| A group is judged by each account's net change, with holds counted gross. Each running balance must fit 64 bits. A single payment with any optional part is a group of one | `together.rs` |
| A hold reserves the payer's funds and the payee's room, so its confirmation checks nothing but the deadline | `holds.rs` |
| After an accepted loss, the holds from before it have no deadline until their decider acknowledges it, or the operators release them | `holds.rs` |
| A decision on an open hold ends it, as expired if it is late. Any other is answered from the ending, which is [found under the id](ids.md) | `execute/decide.rs` |
| A return is judged against its original, which the look-up of ids reads | `execute/returns.rs` |

Open holds are state. The sums that they reserve, and their order by deadline, are worked out from them at each start.
Originals are not state, so a follower takes the leader's word on a return. `kedge audit` checks that none settled twice.

The leader puts the expiries that are due at the start of each block, 4,096 at most, and looks for them every 50 ms when idle. A larger backlog goes one block
at a time. Meanwhile a request waits if any hold could get it rejected, and all others go ahead. So no payment is rejected for funds that an overdue hold reserves.

## Records and leaves

A format 2 block stores one *stamp*, a time and a secret, and a *record* for each transaction. The
*leaf* is the record with that time and a salt derived from the secret. Rules read records
(`Block::records`). Only leaves are hashed (`Block::leaf_hashes`) or given to callers
(`Block::leaves`). `executor/format.rs` holds the rules of formats, times and upgrades.

## Ahead of the commit

A block changes the state at once, and leaves a journal (`Effects`) of the values before and after.

- `rollback` undoes the newest uncommitted block from its journal.
- `committed()` gives a view that reads through the journals, so it sees no uncommitted block.
- `commit` hands the oldest journal to the `Shadow`, a second copy of the balances on the sealer's
  thread. At a cut the shadow stands still to give the delta and the digest, and payments go on.

A reply may rest on an uncommitted block even if its own request added nothing: a repeated request
is answered from the first. So no reply leaves before the block that came with it is committed. Requests
that add nothing get no block: their replies wait until the log's end is released and a majority has
confirmed the leader, as a read does. An operator's change always gets one.

## Memory

| for each account with an IBAN, by calculation | bytes |
| --- | --- |
| terms, shared by all clones. The digits that end an id take half a byte each | about 20 |
| balances, in the executor and again in the shadow | 2 × 8 |
| the index from id to number, rebuilt at each start | about 10 |

None of that fits a cache, and a miss costs more than the rest of a payment. `cache.rs` explains how
the reads of 64 payments are made to overlap.
