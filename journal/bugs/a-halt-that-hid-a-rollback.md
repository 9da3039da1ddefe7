# A halt at an accepted loss hid an earlier rollback

Found by a model, testing the clients.

**How it showed.** A bank paid and went idle. Every machine was put back to an image, the ledger grew past that seqno, and a later loss was accepted. The halt named only
that loss, so the bank kept a payment that was gone.

**Cause.** Neither client asked for a proof of its checkpoint at a loss that it could not follow anyway, and accepting gives the checkpoint up.

**Fix.** At a halt both clients ask for proofs. If a checkpoint is gone, they search their earlier ones for the last that the history holds, and the halt names that seqno.
`history_diverged` names one too. We first thought that no short list would do, since none is sure to have a checkpoint between the rollback and the loss. But the halt need not
find the rollback: any proved checkpoint lies before it. The folder keeps up to 64, each about twice as far back as the last.

**Cost.** One more small write for each stored reply, never synced, and up to seven calls at a halt. A bank whose newest checkpoint was lost reconciles from further back than the recovery says, even with no rollback.

**Tests.** `field/following/test_unseen_losses.py` and `test_shared_folders.py`.
