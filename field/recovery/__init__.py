"""A recovery keeps all that survived, says truly what it lost, and opens the service."""
