# An auditor's `reconciled` passed over a new loss

Found by a model, testing the operator's tools.

**How it showed.** An auditor had dealt with the loss that began epoch 1, and read on by seqno with `reconciled=1`. A second recovery went back
behind the first, and began another epoch 1. Neither client said a word of that loss.

**Cause.** Epochs are numbered along one history, so an abandoned one's number is used again.

**Fix.** `reconciled` is an identity's fingerprint. It covers the losses up to that identity if the ledger lists it, and otherwise none.

**Cost.** One more call for a page that starts beyond a loss.

**Tests.** `test_an_auditor_is_told_of_a_loss_whose_epoch_it_has_reconciled_before`, and in Rust
`an_auditors_feed_is_told_of_each_loss_that_it_has_not_reconciled`.
