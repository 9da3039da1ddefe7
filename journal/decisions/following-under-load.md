# Following a recovery under load

## The problem

Tests of following used one idle client and refused connections. The first benchmark with silent machines, real distances and a backlog found
four faults. [The runs](../measurements/regions.md) have the numbers.

| fault | how it showed | what was done |
| --- | --- | --- |
| The Rust client gave up any request after 200 ms if another node seemed better. A backlog makes its node seem worse, so it went to and fro. | On an overloaded machine some bank never paid again, while the ledger grew. | A request stays at a node that has just served another, and waits twice as long after each attempt that is lost. |
| Each Python client checked every node whenever a reply was late. | 64 clients had 634 threads. | What is heard of a node is shared in the process. The client that has a connection keeps asking; the others wait for a pass, and then check that node alone. |
| Python's threads polled for the folder's lock, while its holder waited for the interpreter. | The lock timed out, and the record of checkpoints was removed again and again. | They queue, and one of them syncs the record for all. |
| A keeper dropped its HTTPS certificate when it went on. | With every replica lost, nobody paid until 1.4 s after the opening. | It uses the parent's until it has another. A lineage proves itself, so no caller relies on that certificate. The wait fell to 0.14 s. |

Both clients also no longer ask a node for a lineage that a keeper has shown them. That saves a round trip in Rust and, with two handshakes, five in Python. It was not timed by itself.

## Options not taken

- **One connection pool and one belief for all of a process's Python clients.** Fifteen of sixteen would then skip the check after a recovery, which is the likely cause of the half second by which a busy Python bank still trails. But each client proves its own checkpoints, and that would have to be rebuilt. Sharing only hints left that argument alone.
- **An even share of the benchmark's traffic for Python.** At 3,000 payments a second in 240 requests, one process used all of its core and had a p99 of seconds before any fault. So it gets 600.

## The benchmark

The kernel here has no `netem`, and a TCP proxy completes handshakes at once, so `kedge bench regions` carries packets between TUN devices. `kedge bench disaster` stays for services on separate
machines, which this cannot stage.
