# Clients gave up what was still moving

**Found by** models, testing the clients. At 1 Mbit/s a long file never paid, and a statement ended while its page was arriving. From 200 ms away Python never got a slow read.

**Cause.** Limits covered whole transfers: the node's 30 s for a body, and each client's for an attempt. The kernel took megabytes at once, so a client saw no progress, and its pings and checks waited behind its own request.

**Fix.** The limits count silence. Both clients keep little unsent in the kernel, so a write that had to wait shows progress, and excuses the node while the buffers drain. Python also allows for the length of the link, and stays twice as long after each lost attempt. Nodes and the Rust client still end a transfer that falls behind 4 KiB a second, so that a trickle holds nothing for ever.

**Cost.** A call can outlast its patience while its bytes move. A bank can hold its own share of a node's memory for longer.

**Test.** `field/availability/test_banks_on_slow_links.py`.
