# A node that started before its IPv6 name resolved stayed out of reach

**Found by** a model, testing with faulty outside services.

**How it showed.** It listened on IPv4 alone until it was restarted.

**Cause.** One look-up at the start chose the address family.

**Fix.** There is no look-up. A node that goes by a name listens on both families.

**Cost.** Its port is open on IPv6 too, unless `listen` names one address.

**Tests.** `field/availability/test_connections.py`.
