# Reads of history that told, failed or cost too much

All were **found by** models, testing reads and the clients. The tests are in `field/reads/test_history_reads.py`.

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

## Many large pages at once

28 pages of long references, from 14 banks, grew a replica by 400 MiB. A page is cut from whole blocks, one request can make a block of
10 MB, and each page read up to eight stretches at once. Now no excerpt of a source begins while 16 MiB of it are being read
(`ledger/src/in_flight.rs`). Each source counts apart, so an archive that hangs holds up no read of the disk. The cost is that such pages wait for each other.

| growth in MiB, one run each | blocks of 3 MB | of 8 MB | references of control characters |
| --- | --- | --- | --- |
| before | 405 | | |
| with the bound | 260 | 480 | 863 |
| and `MIMALLOC_PURGE_DELAY=50` | 234 | 314 | 365 |
| and `MIMALLOC_PURGE_DELAY=0` | 138 | 159 | 202 |

So what pages hold was within the 256 MiB, but the allocator kept what they had freed for a second. A node now runs with a delay of 0. The
allocator has no safe call for that, so the node starts itself again in place with the variable set (`kedge/src/allocator.rs`). On a busy machine,
references of control characters then took 131 MiB, against 279.

**Cost.** Every payment pays for it. Three replicas on a busy machine took 10 and 15% more processor time for single payments, and 18% more for
requests of 2,000, in two runs.

**Tried first.** Reads of 1 MiB or more in mappings of their own would have cost payments nothing, but saved only 10 to 35%, and nothing for an archive in S3.

A receipt, a single transaction and a mirror's feed also read whole blocks, and passed by the bound. A model found that by reading. They now count:
28 readers of receipts in blocks of 8 MB took 64 MiB, against 97, in one run.

**Tests.** `field/reads/test_page_memory.py`, and `readers_of_a_large_block_take_turns_whatever_they_want_of_it`.
