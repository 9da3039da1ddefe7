# A revoked operator ended a drill on new machines

**Found by** a model, trying the limits that the manual admits.

**Cause.** A machine that has never served knows only the keys that `init --add` took from the operator's folder.

**Fix.** Such a machine ends a drill only for a key that the drill's ledger lists, or that the real service lists now.

**What is left.** With no drill it has no ledger to ask, and still takes a recovery's first steps from those keys. The restored ledger refuses them.

**Cost.** A key that was revoked within the drill cannot end it while the real service is out of reach.

**Test.** `test_new_machines_do_not_let_a_revoked_operator_end_a_drill`.
