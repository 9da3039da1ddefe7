# An epoch's first snapshot is written beside the sealer

**Problem.** After a recovery onto empty machines, the sealer's first job was to write the whole state: 12,200 files and 17 s at 100 million accounts. It sealed nothing meanwhile, while the banks sent their backlog of five segments.
In [one run of three](../measurements/target-at-100-million.md), payments stopped for 8 s, until about when the leader had written it. The keepers were idle, and the leader sent nothing.
We took the snapshot for the cause, though by our count neither the sealer's backlog nor the recent ids were full.

**That guess was wrong:** with this change, payments stopped again in one run of three. The change stays, since segments are now sealed, and so can be archived, during those 17 s.

| option | why or why not |
| --- | --- |
| Write it during the dry run | A dry run writes nothing, and the fetch has every core. |
| Trickle it, as later bases are | That holds every piece's bytes, 4.6 GB, and a quiet service would never finish. |
| Write the terms first, and the rest at the next cut | The balances are half of the files, and would still be waited for. |
| **Lend the packer and a copy of the state to another thread** | Chosen. The copy shares the terms, so it costs 8 bytes an account while it lasts. |

Cuts that come meanwhile keep only their deltas, which are stacked on the first snapshot once it is there. So every cut still gets its snapshot, in order.
A node that has written a snapshot before only adds a delta, and does that in line as before.

The same runs led to two smaller changes.

- **The empty machines begin before the survey of the history has ended.** The survey took 1.4 to 2 s, and takes 5 s if the archive is silent. The plan still waits for it, since the approvers read its verdict.
- **A long rotation's pages are fetched first.** They were fetched with the terms, so the older slices were asked for only once all terms had come.
