# A command crashed after it had done its work

**Found by** a model, running the tests on a very busy machine: once in all runs so far.

**How it showed.** `kedge cluster recover` printed the report of a finished recovery, and died of `SIGSEGV`. A script would take that for a failure.

**Cause.** The kernel's log put the fault in glibc's `pthread_detach`, which marks a thread as detached and then reads its descriptor. If the thread exits in between, its stack,
which holds the descriptor, may be unmapped. Tokio's `shutdown_background` tells all its threads to exit and detaches them, so every command ran that race as it ended.

**Fix.** A runtime is dropped on a thread of its own, which joins the others and is itself never detached.

**Limit.** Other threads whose handles are dropped, as they start, run the same race only if they end at once.

**Cost.** One more thread as a command ends.

**Test.** `field/availability/test_exits.py` looks for the call, since the race cannot be timed.
