# A node that could not start itself again died of SIGPIPE

**Found by** a model, testing the core.

**How it showed.** A node starts itself again to [set its allocator](reads-of-history.md). Where that failed, it went on, and SIGPIPE then ended it.

**Cause.** Rust's `exec` gives that signal its default action first, and does not undo that when it fails.

**Fix.** After a failure the node catches the signal. There is no other `exec`.

**Cost.** None.

**Test.** `test_a_node_that_cannot_start_itself_again_outlasts_a_broken_pipe`, in `field/reads/test_page_memory.py`. It sends the signal itself.
Both are gone, since a node [no longer starts itself again](../decisions/cold-restores.md).
