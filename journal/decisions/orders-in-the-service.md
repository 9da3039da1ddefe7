# How orders travel, and who checks them

**Problem.** [Format 5](format-5.md) says what an order is. A signature takes 35 to 48 µs to check, so 30,000 single payments a second cost each checking node 1.4 cores.
A listed transaction must also name its signer, though its leaf does not.

## Who checks a signature

| who | when | where |
| --- | --- | --- |
| a follower that takes the request | never. It passes both headers on unparsed | |
| the leader | before it queues the request | on the caller's thread; for a large request or a follower's batch, on four threads of their own |
| followers and keepers | when they judge the block | beside its execution and hashing, from six orders up |
| a restore, an audit | ahead of executing, across blocks | on every core |
| a restarted replica, for its own log; a mirror | never. They check all else about an order | |

The leader cannot take a follower's word: one false order would make a block that every other node refuses.

The first version checked again wherever a block was executed. By arithmetic, an open segment of 100,000 single payments would have added 4.5 s to a restart and to a restore, since small blocks are executed one after another.
A restore through keepers need check none, but the same code serves the last resort and the audit, so it checks all in parallel. None of this has been timed.

## The gate

A keeper gives its newest format with each answer, and one of 0.5.0 counts as 4. The leader upgrades once the voters, the spares, the listed keepers and any newly named keeper have all said 5. So one dead node holds the format back until it is removed.
Until then a bad order is ignored as well as a good one, since a leader of 0.5.0 would read neither.

An import's link now always says `operators_replaced`. Before, an import under the same operator's key kept the scope, and a test copy's orders would have paid in the original.
A successor's certificate says `urn:kedge:import:none` where there is no import, or a client could not tell it from one of 0.5.0.

## Finding the signer

| option | cost | why not |
| --- | --- | --- |
| List the orders in a segment's index | one more tile for a signed payment | A false index would hide a signer, so an unvetted one needs the next way too |
| **Read back to an order, or to a leaf of another time** | the listed leaves' tiles once more. For a lone payment in a request of 8,192, up to 32 tiles more | |

The open segment is in memory, and costs one pass over each block that is listed.

## Added bytes

Measured on a running service, with a P-256 key and ids of 36 characters.

| payments in the request | the ledger, for the request | each payment's leaf | a receipt, without and with its authorship |
| --- | --- | --- | --- |
| 1 | an order's leaf of 306 bytes | 99, as before | 321, 792 |
| 100 | 306 | 99 | 563, 1,375 |
| 4,096 | 309 | 99 | 770, 1,892 |

Those leaves include their 22 bytes of time and salt, which a block does not store. The two headers have 365 to 369 bytes.

## What went wrong

A ledger that began in format 5 took itself for an upgraded one, because it knew its first change by an untouched directory, and section 8 was already there. Every new key then needed a precondition. The simulation showed it before any service began the format.
