# Account lookups: wait for memory in bulk

## The problem

Settling a payment is two additions. With 10 million accounts, executing one still took over a
microsecond, and a profile put most of that in looking up its two accounts, far more than in SHA-256.
A lookup was five dependent reads: the hash table's control byte, its slot, where the account's terms
start, the terms, and the balance. On these virtual machines a small C loop over 512 MB measured 250
to 500 ns for a read that depends on the last, and 8 to 18 ns for independent ones.

## Options

One thread, uniform traffic, blocks of 8,000, processor time for executing a payment. These runs
shared the machine with other work, so only the large steps mean anything.

| version | ns |
| --- | --- |
| `hashbrown` tables, each step of the lookup done for 32 payments in turn (`cc18caa`) | 1,685 |
| the same, with loops that only read the terms and balances first | 1,091 |
| a flat table of our own; all addresses worked out first, then read in a bare loop (`2467ecb`) | 732 |

The wrong guess was that doing each step for a group would overlap the misses by itself. The steps
parse and compare, so few of them fit in the processor's window at once. With `hashbrown` the slot's
address comes from the control byte, and it does not say where it will read; that one load stayed at
about 80 ns a lookup. This is why the index has its own 100-line table and not a library's. A
prefetch instruction would be neater, but needs `unsafe`.

Two designs were not built. Account numbers in the leaf would spare followers the table, but they
must still check the id, and the ledger would carry something that no bank sent. Ids inside the
table would save two reads, and take about as much memory again as the whole state.

## Forking less

Blocks were first hashed and planned in tasks of 256 leaves. In a profile of `synth` on a busy
machine, about 40% of the samples were idle `rayon` workers yielding and stealing. Seven replicas on
one machine would each have done that. Tasks are now 1,024 leaves, a block of under 2,048 never
forks, and leaves and the nodes above them are hashed in the same task.

## Together, on a quiet machine

Alternately, three times each, with uniform traffic; the range of the runs, in ns a payment. The later
commit also has changes to the bulk path that were made for full replay.

| | `cc18caa` | `fd9c840` |
| --- | --- | --- |
| execute, blocks of 200 | 971 to 1,288 | 693 to 701 |
| execute, blocks of 8,000, wall | 660 to 718 | 437 to 501 |
| the same, processor time | 4,818 to 5,154 | 1,468 to 1,574 |
| `synth`, 6 GB, in seconds | 42 to 48 | 27 to 29 |

Two aims were missed: 400 ns a payment on one thread, and 1 GB/s from `synth`. Forking a large block
still doubles its processor time to save a third of its wall time. What limits `synth` was not found:
its executor alone would allow about twice the speed, and on a busy machine writing to memory
instead of a disk gained only a fifth. Its one executing thread, which waits at each fork, and the
pause at each recovery are the suspects.
