# A search went on across a rollback of every disk

**Found by** a model, in an attempt of which only a hint was left.

**How it showed.** Every disk was put back and the ledger grew again. `POST /v1/payments/search` took a cursor of the lost history with a 200, and so skipped the
payments that had taken those seqnos.

**Cause.** It dropped the cursor's root and time, which [a page checks](cursors-and-rollbacks.md).

**Fix.** A cursor beyond a loss is judged by the page's own code. Any other has its root compared inside the search, which waits only 10 s for a silent archive
and does not queue behind the bank's statements, as the page's further reads would.

**Cost.** One more proof for each page by cursor, unless the ledger has not moved. It is a 503 if that root cannot be read. A model that attacked the fix
showed so under a disk budget, with a stored cursor whose segment was only in an archive that was away. Before, that search gave its matches.

**Test.** `test_nor_does_a_search_go_on_across_a_rollback`, which fails without the fix.
