# Reads of history that told, failed or cost too much

All were **found by** models, testing reads and the clients. The tests are in `field/test_history_reads.py`.

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| A bank named references that others had used, from the length of its own pages | Whatever the index found counted as the page's work, whoever's it was | For a bank it counts for nothing, and the search ends after a second | A reference that others use everywhere takes a second a page. How long a search takes still depends on others' payments |
| It saw each use as it happened, in `/metrics` | Anybody's payment woke its feed | The news has keys for each bank that may read a payment | Up to six more hashes a payment, while feeds wait |
| Past balances of a transit or frozen account were a 503 for ever | The index's way stops only where the account's net is not zero, and the slices were tried only with no index | The slices follow when that way is long, or meets an unreadable segment | None |
| A lost segment failed pages and balances that end before it | The same; and a plain page read on past `until` | It reads nothing beyond its end | None |
| Pages with long references took 1 GB | A page and its reads were bounded by their count alone | A page ends at 2 MiB of leaves, and is read about 1 MiB at a time | A long stretch takes one more read |
| A silent S3 archive stopped a bank's new connections from paying | A proof, or a recovery's time, waited 50 s for it while holding one of the bank's two turns | The node's own disk is tried first. Other sources get a second, or twice what the last read took; while two reads are overdue, none is begun | The first proof from a slow archive is `history_unread` |
| Opening an account just as it read gave `id_taken` | Only its first limit was compared | Today's is too. No transaction records the outcome, so releases may differ in it | None |

A limit of one second on every proof would have been simpler. But a client goes on without a proof that cannot be read, so a busy
disk would have switched off its check for rollbacks.

**Still open.** Many of the largest pages at once grow a replica by more than the stated 256 MiB. `field/test_page_memory.py` shows it.
