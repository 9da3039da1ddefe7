# Payment ids

[An id](../../docs/bank/paying.md#give-every-payment-an-id) pays once. There may be ten billion, so they are not part of the state: a snapshot and a restore do not grow with them.
The leader checks each id before it executes the payment. Followers do not check again; `kedge audit` does.

## The check

1. The request's own task looks its ids up in the committed ledger, and notes how far that reached. Nothing else waits for it.
2. The executor checks them against the blocks that it has made lately, uncommitted ones too (`books/src/executor/recent.rs`). It passes over those that step 1 reached, whose ids may be forgotten.
3. If anything lies between those two, as after an election or a very slow look-up, the request goes back to step 1 for that part alone.

A block that is rolled back takes its ids with it. A repeat is answered with a later block, or like a read, so never before the first payment is released.

## The look-up

The crate `ids` has it, and [the formats](../../docs/formats/ids.md) define the files.

| where the id was used | how it is found |
| --- | --- |
| the open segment | a table in memory |
| a sealed segment | each has a *list* of its ids' 64-bit *fingerprints*. A node merges lists, eight at a time, into *runs*. Each run has a *filter* in memory, which rules out all but one unused id in 500. Otherwise one read of about 4 KB gives the seqno |

A match counts only once the transaction itself has been read and verified. Fingerprints are made under a key that no bank sees, so none can choose ids that collide.

A UUIDv7 holds a time. Each list records the greatest such time so far, and a search stops at the first list where that is earlier than the id's. So a new one needs
only the last few lists, even if the ledger's own time has leapt forward or gone back. Any other id needs every filter.

A node that lacks a filter or a run, as after a recovery onto empty machines, asks a keeper (`keepers.rs`). Look-ups within 2 ms share a trip.
The keeper answers from its own disk, and only if its log has the asker's root and it has searched all that the asker cannot. It gives seqnos, and the
asker verifies those transactions. If none answers, as under 0.5.0, the node reads the runs where they are, and goes on asking the keepers meanwhile (`race.rs`).

## What is believed

An id is unused only if every part of the ledger that could hold it was searched, in bytes whose hash is known. Anything missing, damaged or unread makes the request a 503.

| file | is believed because |
| --- | --- |
| a list | the next list has its hash, and the newest manifest has the last one's |
| a run's header | the node sealed it under its own key, or the ledger records its hash |
| a filter; a bucket | the header has the first one's hash, and that has the second's. Each is checked whenever it is read |

## Upkeep

Replicas, spares and keepers run the same jobs. A mirror has no runs, and asks a replica. Most urgent first:

1. Get what look-ups lack: the lists of the last minute, and then every filter. A node tries its disk, the archive and its peers, and gives a silent archive 10 s. If none has a run, it makes that again from the lists. If none has a sound list, it makes that again from the segment's entries and the manifest before it.
2. Write new runs, delete those that a merged one has replaced, and merge.
3. Copy to the disk what is missing or damaged there. Until then, buckets are read from the other sources.
4. Read again each file that has changed, and all of them daily.

Filters stay in memory through a recovery, so a warm spare takes any id at once. One replica copies each merged run to the archive. A budget drops a segment only once the ledger has the hash of its run. So a run outlives its segments: if those
are lost, new ids still pay, and only a request with one of their ids gets the 503.

If a segment's list cannot be read or made again, and every run that holds it is lost, nobody can know which ids it used. The service then takes only UUIDv7s that are newer, and payments
on channels without ids, and raises an alarm.

## Costs

| | for each id | for 10 billion | for a day at 30,000 a second |
| --- | --- | --- | --- |
| memory on each node | 1.8 bytes | 18 GB | 4.7 GB |
| runs on its disk | 11.8 bytes | 118 GB | 31 GB |
| lists, inside the segments | 10 bytes | 100 GB | 26 GB |
| runs in the archive, which keeps every level | 47 bytes | 470 GB | 122 GB |

The largest merge holds its runs twice for a while: up to 10 GB more of disk, and 1.5 GB of memory. Runs count towards the disk budget, but are never dropped. The status has
an alarm once they take half of it, or their filters half of the machine's memory. Anything in the archive's `ids/` may be deleted, since what is still needed is uploaded again.

## Forgetting

Ids are kept for ever, unless the operators approve `kedge policy --forget-ids-after DAYS`. Nodes then delete the runs that are older than that.

| a payment with a forgotten id | is |
| --- | --- |
| a UUIDv7, or an unused one that is as old | `refused`, with `id_too_old` |
| any other id | paid again, so banks must never repeat one after that long |

An id stays in use, and gets `id_conflict`, while it is that of an open hold or a held return names it.

A channel's last request still gets its first results. It gets `outcome_unknown` instead, with the seqno of those results, if the ledger no longer shows which is whose. That takes a forgotten hold, both forgotten and refused ids, or an id that a hold barred, once both that hold and the leader have gone.

At most an hour is counted from one list to the next. So clocks that leap ahead cost an hour and no more, and a quiet service keeps its ids longer.
`--forget-ids-after off` stops it, but brings nothing back. So does `recover --import`.
