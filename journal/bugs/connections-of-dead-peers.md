# A replica kept the connections of a peer that lost power

**Found by** a model, testing with faulty outside services.

**How it showed.** Each such loss cost a few descriptors for good.

**Cause.** The side that answers calls never writes first, so nothing showed that the caller had gone.

**Fix.** Every socket of a node has TCP keepalive, at 15 s.

**Cost.** A packet every 15 s on an idle connection.

**Tests.** `field/availability/test_connections.py`.
