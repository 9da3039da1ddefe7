# Clones that stop cleanly turn unattended recovery off

**Found by** a model, testing the core. **It is open.**

Copies of four replicas of seven were started beside the originals, and got SIGTERM. The status still said that the service recovers by itself. When the replicas were lost, nothing started. With the clones killed instead, it recovered in 3 s.

**Cause.** A clone pleads `Stopping` under its original's id, though it was never cleared. The keeper keeps that for as long as the original is present. It should forget a stop that a later pulse contradicts, or tie the plea to the process's start.

**Test.** `field/unattended/test_stopped_clones.py`, which is expected to fail.
