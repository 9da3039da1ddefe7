# Statements and past balances

`crates/history/src/index` says where an account occurs, or a bank's reference or payment, and `view/` reads there.

## The index

The smallest node (a *run*, in the code) covers 131,072 seqnos. Sixteen make a larger node, and so on. Each has a file,
`index/LEVEL-FOLDER/POSITION.accounts`, which maps a keyed 32-bit hash to the children that mention it.
A lookup reads one of a file's 1,024 buckets, so an account's next
transaction is a few dozen small reads away on any ledger.

| a payment is indexed by | up to level |
| --- | --- |
| its payer, and its payee | 6 |
| its sender with its reference; the same for the bank that it paid | 3 |
| its sender with all its values, the reference trimmed | 3 |
| its sender with its channel and sequence, on a `file-` channel | 3 |

Every text is hashed with a bank, so the work of one bank's search does not depend on another's payments; the operator's looks for
each bank's. A search for many texts reads each bucket once, and takes down to a child only those that its parent has there. A file of 0.3.0
serves for accounts and references until the worker has made it again.

| a false index might | why it cannot |
| --- | --- |
| add a payment | It only says where to look. What is returned hashes to the committed root. |
| hide one | Each bucket has a code under a secret from the node's own key. One that fails means "look everywhere below". |
| be another place's or history's | The code covers its place, and the ledger's root where the node ends. |

The index survives recoveries, is never copied, and can be deleted at any time. A worker makes it from the
segments that the sealer still has in memory, then fills in what is missing, newest first. History that is
not on the disk waits until it is verified and a reader has missed it, or one has scanned two such nodes. Under a `disk_budget` only the newest of them
keep their files, up to an eighth of it. Higher nodes may fill a quarter; then the oldest that have a parent move to the archive, lowest level first (`index/spill.rs`). A disk that takes no file raises an alarm.

The roots for the codes, and the run that is not yet whole, come from segments that a budget may drop. So under one the worker saves both in
`index/memo/newest` after each seal, at most once a second. A restart takes that only under the node's own code, and if its own disk shows the root where the memo ends.

## A past balance

The index holds no amounts. At most one segment is read.

| case | the balance comes from |
| --- | --- |
| indexed | the proved delta of the segment in which the account next moved, or today's balance, less what moved in between |
| not indexed, or that would read over 524,288 transactions, or a segment that is out of reach | the nearer end of `as_of`'s segment: the last [slice](../../docs/formats/slices.md) of the account's chunk and the deltas since, all fixed by the evidence; then the segment, if its delta has the account |
| the same, in format 1 | a scan of up to four million transactions, or 33 million with an index, or else a 503 |

With no index, `kinds=settled` reads only the segments whose proved deltas have the account.

## Times and bounds

A time becomes a seqno by a search from the ledger's end. Unproved summaries say which segment to try, and then eight proved
transactions are read at a time. The times that it meets are remembered, so later pages search no more.
A page ends once it holds something and has read 65,536 transactions, or 524,288 while it is empty. What the index finds does not
count for a bank, whose page would show by its length what others have paid; its search ends after a second instead.

A time is final once a transaction of that time or later has committed, since times never decrease. If none has, and the replicas'
clocks have passed it, the leader records the change `time_passed`, which does nothing else (`node/src/engine/horizon.rs`). Reads that
wait together share one.
A new leader hears a majority before it dates a block. A time is still to come only if it is over a second ahead of the clocks, however late
their readings came. Any other is waited for, and the read is a 503 if it is not final within three seconds.

## Feeds

While pages wait, one task on the node asks which accounts, banks and references each round of commits
touched, and wakes only the pages that those may concern, and a bank's only for what it may read. Rounds are at least 15 ms apart. Feeds of holds have a task of their own, whose rounds are 5 ms apart.
