# Reconciling skipped payments that a reader had yet to read

**Found by** a model, testing a record of clients' requests against the promises. A bank's inbox was behind when a last resort came. It read on from `after` + 1, as step 8 said, and never saw four items that had been kept.

**Cause.** The step was right only for a reader that had reached `after`.

**Fix.** It now says to read on from the reader's own place, if that is earlier.

**Test.** The second in `field/losses/test_steps_of_reconciling.py`. With the old step it missed the payment.
