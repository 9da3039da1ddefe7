# A silent archive stopped every file

Found by a model, attacking the [search for a file](search-for-a-file.md).

**How it showed.** Under a disk budget, with an S3 server that took requests and never answered, `kedge pay --file` of a new file ended in
`outcome_unknown`. Release 0.3.0 paid it.

**Cause.** The index showed that no row was in the archive. But the search also reads there to find where its five days begin, and the
bank's first file. It can do without either, but each read took 50 s to fail. Two statements that hung there also held both of the bank's turns.

**Fix.** A search reads the archive through a watchdog of its own, which waits 10 s for a call, and not at all while one is overdue. What it could not read
is `unread`, as for a lost segment, so a file whose rows may lie there is refused with `history_unread`. Searches have their own turns.

| tried on paper | why not |
| --- | --- |
| Search the node's own disk first, as proofs do | where the five days begin in the archive, every search would walk the index of all history |
| A limit on the whole page | it cannot tell a silent archive from a long search |

**Cost.** A thread for each of a search's reads from the archive, and a refusal where one takes over 10 s. The wait was 4 s at first. A model that attacked
this had every new file refused beside an archive that answered in 4.5 s, which the earlier program had waited for. Such a file is now paid, in about a minute.

## After a restart

A restarted replica still refused every file. It had lost the growing run, of up to 131,072 transactions, which it took in 8,192 at a time. It could not believe the
older runs' files either, since each needs the ledger's root where it ends, and that lay in a dropped segment.

Under a budget the worker now follows to the last sealed tile, and saves the run and the roots in a memo. The memo is bound to the root where the sealed segments end, which
the disk always has.

| tried on paper | why not |
| --- | --- |
| Keep the growing run's segments whatever the budget | it mends only the newest run, and breaks the budget |
| Drop nothing until the memo covers it | a full disk takes no memo, and would then never be freed |

**Cost.** Under a budget, one synced file of up to 5 MB after each seal, at most once a second.

**What is left.** A replica that never indexed a segment, as on a new disk, cannot rule it out while only a silent archive has it. Nor can one that stopped in the second after a
seal, if its budget had already dropped the segment before. Refusing is then the only true answer, unless it believed a peer's index.

**Tests.** `field/archive/test_silent_archive.py`, `under_a_budget_a_restarted_index_needs_no_segment_that_was_dropped`, `a_memo_hides_nothing_whether_it_is_of_this_history_or_of_a_lost_branch`.
