# One altered head stopped every recovery

**Found by** a model, testing the chain of trust. It emptied the pointers in one node's open segment, and mended the checksum. Every recovery onto three seats then failed behind its fence, although all the other copies were true.

**Cause.** No key signs a head, but the manifest covers it. Each node restored from its own log, also in the second try, so the three never agreed.

**Fix.** In the second try each node compares its log with its peers'. If none agrees with it and two agree with each other, it takes theirs and raises an alarm. Taking the holder's log in every case would have spread a false head when the holder has it.

**Cost.** Only that second try reads more: one peer's open log, or all of them on the node that differs. The altered node still notices nothing while it runs.

**Test.** `field/recovery/test_altered_heads.py`.
