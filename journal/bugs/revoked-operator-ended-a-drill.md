# A revoked operator ended a drill on new machines

**Found by** a model, trying the limits that the manual admits.

**Cause.** A machine that has never served knows only the keys that `init --add` took from the operator's folder.

**Fix.** Such a machine ends a drill only for a key that the drill's ledger lists, or that the real service lists now.

With no drill it still took a recovery's first steps from those keys, such as a search of the archive. Now it asks one of its peers every second which of them are no operators', and notes the answer on its disk. For machines that are prepared once the service is gone, `kedge key` notes in `operator.toml` which of the folder's keys it has revoked, and `init --add` leaves those out.

**What is left.** A machine that is prepared from an older copy of the folder, and never reaches the service, has the same bytes whether or not the key was revoked. The restored ledger refuses that key. A new keeper does not ask.

**Cost.** A key that was revoked within the drill cannot end it while the real service is out of reach. Each waiting machine costs the service one read a second. Anyone can ask whether a fingerprint is an operator's. Release 0.4.0 cannot read an `operator.toml` with the new setting.

**Tests.** `test_new_machines_do_not_let_a_revoked_operator_end_a_drill`, `field/keys/test_prepared_machines.py`.
