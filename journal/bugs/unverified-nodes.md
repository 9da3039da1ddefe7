# Strangers and revoked mirrors were believed

Found by models testing the clients and the known limits.

**How it showed.** During an election, a self-signed server at one of a bank's URLs made the Python client raise
`SequenceConflict` for a settled payment, and `HistoryLost` back to seqno 0. It ended Rust commands while all replicas
were well. A revoked mirror's key gave a false balance.

**Cause.** A refusal met while checking a connection was passed on as the answer to the request. Only a mirror's
acknowledgement of a write was doubted, not its refusal. No roster or policy lists mirrors, so nothing told a client
of a revocation.

**Fix.** A check passes on only a refusal of the caller's key, by a verified node that no roster rules out. Any answer
to a write from another node than a replica moves the call on. Before it reads from such a node, a client asks a
replica `GET /v1/nodes/KEY`. Listing mirrors in the signed policy was not tried: the thief could serve an old one.

**Cost.** One more connection for each connection to a mirror, again each minute, and a second's wait if every replica
is dark. A client that reaches no replica, or only those of release 0.3.0, believed the mirror, until [mirrors brought the proof](revoked-mirrors.md).

**Tests.** `field/following/test_client_doubts.py`, `crates/client/tests/calls/checkpoints.rs`.
