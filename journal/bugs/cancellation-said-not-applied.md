# A cancellation that was made is reported as not applied

**Found by** a model, testing the libraries. The replicas crashed just after they had answered `kedge payment --cancel`, which said `unavailable`.

**Cause.** The command looks the id up again, and passed on that read's error.

**Fix.** Every failure after a cancellation leaves the outcome unknown. The same holds after any write whose note fails, and for `follow --accept`. A pacs.002 no longer says "nothing was applied" of one step of its message.

**Test.** `field/paying/test_lost_answers.py`.
