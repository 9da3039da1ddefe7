# A flooded replica was taken for lost

**Found by** the end-to-end test that floods every replica with idle sockets, on a busy machine. A model that reviewed the tests had
foreseen it.

**How it showed.** `kedge recover` said "cannot connect: tls handshake eof" of running replicas, and refused, or offered a loss. It did
so in one of twelve runs at once.

**Cause.** A node hangs up on the oldest handshake from the busiest address, and the operator's came from that address too. One
failed connection counted as a replica that is away.

**Fix.** A peer that is hung up on in its handshake dials again at once, up to eight times within a quarter of its limit.

**Cost.** A proxy that takes connections for a dead node is called up to eight times.

**Test.** `idle_sockets_starve_neither_the_log_nor_peers_nor_listed_callers`, unchanged.
