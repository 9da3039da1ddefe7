# An emptied mirror stayed away, a long query cut one off, and a busy one raised a false alarm

## An emptied mirror never found a service that had moved

**Found by** a model, trying what the manual admitted.

**How it showed.** The service moved to new machines, and a mirror followed. With its data directory emptied, it called
only the retired replicas of its `node.toml`, and said that it would go on by itself.

**Cause.** Its note of the nodes that it last knew lay in the data directory.

**Fix.** The note is also kept beside its key, as a replica's is. The copy with the data stays, since the key's folder may
be read-only. **Cost:** one more small file, written when the replicas or its neighbours change.

**Test.** `test_an_emptied_mirror_finds_a_service_that_has_moved`, in `field/mirrors/test_mirror_upkeep.py`.

## One bank's long query made a mirror refuse the others

**Found by** a model, testing reads.

**How it showed.** A `reference` of 5,000 bytes got 503 from a mirror, and so did a fifth of the other banks' reads there.

**Cause.** A replica hung up on a mirror's call of over 4 KiB, a limit from before mirrors passed queries on. All of a
mirror's reads and commit points share that connection.

**Fix.** The limit is 64 KiB, four times the longest head of a request. A second connection for queries was no way out:
a replica gives each mirror one slot. A page too large for a reply broke the same connection, and pages now end by their
bytes. **Cost:** none. A replica of 0.3.0 still hangs up.

**Test.** `test_the_longest_query_gets_a_replicas_answer_from_a_mirror`, in the same file.

## A busy mirror said that its log had been overwritten

**Found by** a model, attacking the check that a node's log still has its name. No release had it.

**How it showed.** Under plain load the mirror raised, now and then, its alarm that it cannot keep its log.

**Cause.** It syncs through a second handle, so as not to hold up execution. A handle's sync had begun to check the file's
length, and saw what the first handle had appended meanwhile.

**Fix.** The disk syncs a file by its name, with no such check. **Cost:** none.

**Test.** `test_a_mirror_that_appends_while_it_syncs_raises_no_alarm`, in the same file.
