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

**What is left.** The index takes in 8,192 transactions at a time, and after a restart makes its newest 131,072 again. If a budget has left some that it lacks only
in a silent archive, every file is refused. Keeping those on the disk whatever the budget would mend that, and was not tried.

**Tests.** `field/test_silent_archive.py`.
