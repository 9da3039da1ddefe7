# A search that read the payer's five days

Found by models, testing `kedge pay --file` and the reads of history.

| it showed as | cause |
| --- | --- |
| a file took 39 s after 2,000,000 payments by its payer, and would take hours for a bank that pays 1,000 a second | the service could list by exact reference or by account, and only the second finds a row that was sent padded |
| a file sent with padded references paid again after five days | an old file was looked for by one exact reference |
| a hole in history, or one lost old segment, left every file `outcome_unknown` | any segment that could not be read failed the search |
| no file was paid while one of two replicas had a slow clock | the ledger's time was found by asking for pages `until` times that the replicas could not settle |
| how long a bank's search by reference took showed whether others had used it | the index had one key for a reference, whoever's it was |

## The fix

The index has a key for each payment's values, with the reference trimmed, and every text is now hashed with its bank.
`POST /v1/payments/search` takes a request's rows at once, and gives the ledger's time. It passes over what no copy gives, and says so.

A hole of the last five days refuses the file, since a gateway may have paid a row there; the message names `--again`. An older one matters only if
it holds one of the bank's files. Their requests are numbered without a gap, so the command bisects for the two around the hole, and pays if
they are neighbours.

An old file was looked for back to the start of 2027, to spare the years before any shared channel. A model, attacking this change, set the
replicas' clocks to 2026, and every rerun of `--again` paid again. The search now goes back until it has passed the channel's first request
(`test_a_run_is_known_whatever_year_the_ledger_is_in`).

The same model took the archive from the leader alone, and every file was refused. The client now asks each replica before it believes that
something is unread (`test_a_file_is_paid_while_only_a_follower_can_read_the_archive`).

| tried on paper | why not |
| --- | --- |
| list by trimmed reference | a call for each row; and a row with no reference, or the one on all of the payer's payments, still reads the payer |
| a page parameter with hashes of rows | 350 to a call, each reading the index again, and the hash would be part of the API |
| index only what files sent | a row that a gateway paid would be paid again |
| pay despite an old hole | the same file would pay twice if it lay there |
| hand the query to mirrors | a replica of 0.3.0 hangs up on it, and a bank pays on this answer |

**Cost.** A payment has four to six keys where it had three, so the index and its worker's time grow by about half. After the upgrade each replica makes it again;
0.3.0's files serve for accounts and references meanwhile. A file's rows cross the link twice. A replica of 0.3.0 has no search,
so there the command reads all of the bank's five days. The figures are in `docs/performance/banks.md`.

**What no fix can do.** A bank with a file in a segment that is lost for good must give each new file ids or a `--batch` name. Both keep the guard against paying it twice.
Take two ledgers whose lost segments differ in one row: in one it equals a row of the new file, and in the other the payee is the same but the reference is not. All else that can be read is alike but for hashes,
and a batch's ids depend on a name that the desk was not given. So whatever pays the file in the second pays it twice in the first.

**Tests.** `field/paying/test_file_search.py`, and `test_last_weeks_file_with_padded_references`.

## A search that asked each peer 800 times

**Found by** CI, which failed `test_a_replica_that_restarts_beside_a_silent_archive` once, in its case with no index. With six runs on one busy core, 6 of the first 12
paid no file in 180 s.

**Cause.** The search bisects for both ends of what it cannot read, in about 40 probes, and each looked for the dropped segments on every source afresh. Stepping over one
also read the next segments' manifests from every peer before it tried this disk's `ranges/`. With three keepers that made 2,500 calls in turn, by `strace`, on a thread of low
priority. On a busy machine, or by arithmetic at 30 ms a call, they outlast the client's 60 s, and its next attempt begins again.

**Fix.** A step tries all that one source has before it asks the next. And a search lists a peer's folder when it first misses a file there, and then asks for nothing that the
listing lacks. In the test a peer gets 289 calls with the first change alone, and 2 with both. Walking to the gap's end instead would fail once for every dropped segment.

**Test.** `crates/history`: `a_search_past_a_long_gap_asks_a_peer_little`.

## A cursor that could no longer be proved

With that mended, 1 of 12 starved runs still failed, so it was not the only cause, and may not have been CI's. The folder showed keepers with one segment more than the replica.

**Cause.** Keepers are a replica's sources only while it doubts that its history is complete, as just after a start. One page read that segment from them, and gave a cursor at its start.
By the next page they were sources no more, so the cursor's root could not be proved, and every retry got a 503.

**Fix.** The node then searches from the start. If that page gets past the cursor and repeats nothing, it is the answer, with its `unread`. It is true whichever history the cursor is of.
If a match or a second gap lies before the cursor it is still a 503, and the same command, run again, begins a new search.

**Test.** `field/paying/test_file_search.py`: `a_search_goes_on_when_the_gap_grows_past_its_cursor`.
