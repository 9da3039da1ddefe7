# Accounts in 46 bytes

**Problem.** The goal was 50 bytes of state for an account with an IBAN, and [it took 58.5](cold-restores.md#what-is-left).

| bytes an account, by calculation | before | after |
| --- | --- | --- |
| its terms: the id, its product, and where its row starts | 30.5 | about 20 |
| the index from id to number | 12 | about 10 |
| the executor's and the sealer's balances | 16 | 16 |
| in all | 58.5 | 46 |

**The ids.** Up to 24 digits at the end of an id take half a byte each (`books/src/state/short_id.rs`). A full chunk's rows have one width, which saves
each lookup a read. The price is that an id can no longer be lent as a slice. An id that ends in no digits is no shorter.

**The index** has buckets of one cache line, with eight slots (`books/src/executor/table.rs`). Slots of 4 bytes would have saved 6 bytes, but
growing a table would then have to read its ids. They were not built.

No file changes: the commit, fd2c72b7, touches only the books' code, and no golden file. It records no measurement of a process's memory or of
speed, so the gain of each part is known only from the layout.
