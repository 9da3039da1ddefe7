# A forked Python child can hang in OpenSSL

**Found by** the checker, whose reader hung. Open.

**How it shows.** With four threads that made clients and called, 2 of 106 children had not ended after 8 s. With no such threads, none of 179.

**Cause.** A fork copies OpenSSL's locks as they are, without the threads that hold them.

**Why the client cannot mend it.** 1 of 255 children hung as well when parent and child used only Python's own `ssl`. The locks belong to the process, and Python can neither take them before a fork nor reset them after one. A fork [waits for the client's own threads](slow-is-not-dark.md). It could also wait for callers that are inside the client, which has not been tried, but never for other users of TLS.

**Test.** `field/availability/test_forks_beside_threads.py`.
