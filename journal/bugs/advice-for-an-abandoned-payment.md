# The advice for an abandoned payment could pay twice

**Found by** a model, writing tests that do what each error says. It was found by reading, and never seen.

**Cause.** When a batcher's runtime ended, the error said to look for a payment with no id in the ledger. Its request might still be on its way, and arrive after the caller had found nothing and paid again. `Batcher::pay` also said that such an error had moved no money.

**Fix.** The error says first to send a payment that is sure to be rejected on each of the batcher's channels. That uses up the number under which the late request could be applied.

**Cost.** None.

**Test.** `an_abandoned_payment_is_made_once`, with a payment that was made and one that was never sent. `field/paying/test_advice_for_files.py` follows the advice for files, which needed no change.
