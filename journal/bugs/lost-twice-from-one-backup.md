# `kedge lost` took a dead log for the living ledger

**Found by** a model, testing recoveries.

**How it showed.** Two disasters were recovered from one backup, so both losses had the same "last kept". For a disk that had served between them the command listed nothing, and advised leaving out `--after`.

**Cause.** A log that descends from a loss after that seqno was held back, even where the recovery's note ended that very identity.

**Fix.** Such a note ends the doubt. Without one, the advice names this case.

**Cost.** None.

**Test.** `test_a_log_between_two_recoveries_from_one_backup_is_listed`, which fails without the fix.
