# Banks that connect in turn lock the others out

**Found by** a model, testing the core. **It is open.**

Thirteen banks each opened up to 200 idle HTTP/2 connections. The fourteenth and the operator were hung up on, while health was 200 and the status advised a recovery.

**Cause.** `api/src/shares.rs` keeps a remainder free only if callers grow together, and takes no connection back. It needs a floor for each caller who holds none.

**Test.** `field/availability/test_shares_of_connections.py`, which is expected to fail.
