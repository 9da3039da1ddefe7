# A mirror's log from before the last recovery filled no gap

**Found by** a model, testing recoveries.

**How it showed.** With no archive, the backup was older than the last recovery by more than `service.opening/` keeps. Every replica was lost. The payments
between could not be read, though a running mirror held them. If it had saved no snapshot since, the recovery was refused.

**Cause.** What a recovery restores and seals is one epoch's log, so it read only the mirror's files of the newest identity.

**Fix.** When the rehearsal meets a gap, it takes the mirror's files of the identity before, restores the state at the gap's start under that certificate, executes
them, and writes the sealed segments to its own disk. From there on they are files like a backup's. The retired key proves nothing, so they are kept only if the
last ends at the very root from which the anchor's ledger goes on.

**What is left.** A gap that holds the end of an identity stays, as when two recoveries followed the backup, or `service.opening/` is lost. An identity's last segment can end
in entries that no mirror is fed: blank ones, and a tail that the recovery kept. Sealed without them, it would lead to another manifest than was signed, and audits would
refuse the ledger. Trying it, and checking it against the next opening's evidence, would work where there were no such entries. That was not built.

**Cost.** A rehearsal that finds a hole lists each mirror's files, one after another. A dry run may add segments to one machine's disk. The step has one more last field.

**Test.** `test_a_mirrors_log_of_an_earlier_identity_fills_a_hole`. Its case of two recoveries is expected to fail.
