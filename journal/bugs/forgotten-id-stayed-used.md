# A forgotten id stayed used in one folder

**Found by** a model, reading the fixes to `kedge pay`.

**How it showed.** With `forget_ids_after`, a folder that had once retried an id rejected a new payment with it as `too_late`.

**Cause.** A noted rejection was put back whenever the ledger lacked its id, and a forgotten id looks like a lost one.

**Fix.** The note has the rejection's seqno. A forgotten id's transaction is still there, and a lost one's is not. The note is renewed when the rejection is put back. A gateway's UETRs are never used again, so they stay rejected.

Going by the note's age would need the setting's history, and a clock.

**Cost.** One look-up for each note, and one read for each noted id that the ledger lacks.

**Test.** `field/ids/test_forgetting.py`.
